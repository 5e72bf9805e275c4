package io.leeway.simulation.invariant;

import io.leeway.catalog.state.FleetChange;
import io.leeway.simulation.truth.CatalogHistory;
import java.util.HashSet;
import java.util.Set;

/** Whatever the inventory lists is on the roster, and no inventory changes an enrolled source. */
public final class ExpectedSources {
  private final Set<String> listed = new HashSet<>();

  public void follow(CatalogHistory history) {
    RosterChange.follow(history, this::check);
  }

  private void check(RosterChange change) {
    if (change.command() instanceof FleetChange.Expect expect) {
      expect.sources().forEach(member -> listed.add(member.id()));
      requireEnrolledUnchanged(change);
    } else if (change.command() instanceof FleetChange.StopExpecting stop) {
      stop.sources().forEach(listed::remove);
      requireEnrolledUnchanged(change);
    }
    if (!RosterChange.idsIn(change.after()).containsAll(listed)) {
      throw new Violation(
          this, "after " + change.command() + " the roster lacks some of " + listed);
    }
  }

  private void requireEnrolledUnchanged(RosterChange change) {
    if (!RosterChange.enrolledIn(change.before()).equals(RosterChange.enrolledIn(change.after()))) {
      throw new Violation(this, change.command() + " changed the sources that are enrolled");
    }
  }
}
