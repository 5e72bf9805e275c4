package io.leeway.simulation.invariant;

import io.leeway.model.roster.Member;
import io.leeway.simulation.truth.CatalogHistory;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/** A source stays on the roster, however long it is silent, until somebody asks otherwise. */
public final class RosterRetention {
  private final CatalogHistory catalogHistory;
  private final Set<String> dismissed = new HashSet<>();
  private Set<String> enrolled = Set.of();
  private boolean retiringWasAutomatic;

  public RosterRetention(CatalogHistory catalogHistory) {
    this.catalogHistory = catalogHistory;
    catalogHistory.follow(command -> check());
  }

  /** An operator, or the source's own agent, is about to ask for its retirement. */
  public void onDismissal(String source) {
    dismissed.add(source);
  }

  private void check() {
    retiringWasAutomatic |= catalogHistory.catalog().settings().retireAfterUs() > 0;
    Set<String> before = enrolled;
    enrolled =
        catalogHistory.catalog().rosters().latest().zones().stream()
            .filter(zone -> !zone.isOfUnenrolled())
            .flatMap(zone -> zone.members().stream())
            .map(Member::id)
            .collect(Collectors.toSet());
    for (String source : before) {
      if (!enrolled.contains(source) && !dismissed.contains(source) && !retiringWasAutomatic) {
        throw new Violation(this, source + " was retired, though nobody asked for that");
      }
    }
  }
}
