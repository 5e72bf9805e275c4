package io.leeway.simulation.invariant;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Command;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.simulation.truth.CatalogHistory;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A committed command, and the latest roster before and after it. */
record RosterChange(Command command, Roster before, Roster after) {
  /** Tells of each command from now on, but not of a retry, which the catalog does not apply. */
  static void follow(CatalogHistory history, Consumer<RosterChange> follower) {
    Catalog catalog = history.catalog();
    AtomicLong revision = new AtomicLong(catalog.revision());
    AtomicReference<Roster> last = new AtomicReference<>(catalog.rosters().latest());
    history.follow(
        command -> {
          if (revision.getAndSet(catalog.revision()) != catalog.revision()) {
            Roster latest = catalog.rosters().latest();
            follower.accept(new RosterChange(command, last.getAndSet(latest), latest));
          }
        });
  }

  /** By id, leaving out those that are only expected. */
  static Map<String, Member> enrolledIn(Roster roster) {
    return roster.zones().stream()
        .filter(zone -> !zone.isOfUnenrolled())
        .flatMap(zone -> zone.members().stream())
        .collect(Collectors.toMap(Member::id, member -> member));
  }

  static Set<String> idsIn(Roster roster) {
    return roster.zones().stream()
        .flatMap(zone -> zone.members().stream())
        .map(Member::id)
        .collect(Collectors.toSet());
  }
}
