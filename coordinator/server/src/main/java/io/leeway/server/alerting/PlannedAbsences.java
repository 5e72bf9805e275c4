package io.leeway.server.alerting;

import io.leeway.coordinator.answer.Reason;
import io.leeway.model.roster.Roster;
import io.leeway.server.alerting.AlertSnapshot.Entry;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Tells which alerts are unknown only because their servers are in maintenance. */
final class PlannedAbsences {
  /** The latest roster shows a server's maintenance at most this long before the answers do. */
  private static final Duration NOTICE = Duration.ofSeconds(30);

  /** An alert that lacks one side's data has no reason of its own, and counts as too wide. */
  private static final Set<Reason> LACK_OF_DATA =
      Set.of(Reason.NO_SERIES, Reason.NO_MEMBERS, Reason.TOO_WIDE);

  private static final Instant UNSEEN = Instant.MIN;

  private Roster roster = Roster.EMPTY;
  private Map<String, Instant> restingSince = Map.of();

  /** Whether it has had a current roster, and so sees each later maintenance begin. */
  private boolean hasCaughtUp;

  void follow(AlertSnapshot snapshot) {
    Roster latest = snapshot.roster();
    Instant began = hasCaughtUp ? snapshot.now() : UNSEEN;
    hasCaughtUp |= snapshot.hasCatalog() && snapshot.problem() == null;
    if (latest != roster) {
      Map<String, Instant> next = new HashMap<>();
      latest.zones().stream()
          .flatMap(zone -> zone.maintenance().keySet().stream())
          .forEach(id -> next.put(id, restingSince.getOrDefault(id, began)));
      roster = latest;
      restingSince = next;
    }
  }

  /**
   * Returns whether an alert lost its data as a maintenance began that still lasts. One whose start
   * was not seen explains only a lack of members.
   */
  boolean explain(Entry alert, Undecided undecided) {
    return LACK_OF_DATA.contains(undecided.cause())
        && roster.inMaintenance(alert.query().query().expression().terms()).stream()
            .map(id -> restingSince.getOrDefault(id, UNSEEN))
            .anyMatch(
                began ->
                    began.equals(UNSEEN)
                        ? undecided.cause() == Reason.NO_MEMBERS
                        : Duration.between(began, undecided.since()).abs().compareTo(NOTICE) <= 0);
  }
}
