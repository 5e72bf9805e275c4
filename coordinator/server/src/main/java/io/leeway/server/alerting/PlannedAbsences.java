package io.leeway.server.alerting;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.PageChange;
import io.leeway.coordinator.answer.Reason;
import io.leeway.model.roster.Roster;
import io.leeway.server.alerting.AlertSnapshot.Entry;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Tells which alerts are unknown only because their servers are in maintenance. */
final class PlannedAbsences {
  /** The latest roster shows a server's maintenance at most this long before the answers do. */
  private static final Duration NOTICE = Duration.ofSeconds(30);

  /** An alert that lacks one side's data has no reason of its own, and counts as too wide. */
  private static final Set<Reason> LACK_OF_DATA =
      Set.of(Reason.NO_SERIES, Reason.NO_MEMBERS, Reason.TOO_WIDE);

  private static final Instant UNSEEN = Instant.MIN;
  private static final int MAX_CHANGES_AT_ONCE = 10;

  private Roster roster = Roster.EMPTY;
  private Map<String, Instant> restingSince = Map.of();

  /* Each gives a server in maintenance, by the id of the alert that it left without data. */
  private Map<String, String> recorded = Map.of();
  private final Map<String, String> seenToExplain = new HashMap<>();

  /** Whether it has had a current roster, and so sees each later maintenance begin. */
  private boolean hasCaughtUp;

  void follow(AlertSnapshot snapshot) {
    recorded = snapshot.plannedAbsences();
    seenToExplain.clear();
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
   * was not seen explains only a lack of members, unless the catalog records more.
   */
  boolean explain(Entry alert, Undecided undecided) {
    if (!LACK_OF_DATA.contains(undecided.cause())) {
      return false;
    }
    String id = alert.query().id();
    // An alert is clear until it has lacked data for as long as its "for".
    long forUs = requireNonNull(alert.query().query().alert()).forUs();
    Instant waitBegan = undecided.since().minus(forUs, ChronoUnit.MICROS);
    for (String server : roster.inMaintenance(alert.query().query().expression().terms())) {
      Instant began = restingSince.getOrDefault(server, UNSEEN);
      if (!began.equals(UNSEEN)
          && (areClose(began, undecided.since()) || areClose(began, waitBegan))) {
        seenToExplain.put(id, server);
        return true;
      } else if (server.equals(recorded.get(id))
          || (began.equals(UNSEEN) && undecided.cause() == Reason.NO_MEMBERS)) {
        return true;
      }
    }
    return false;
  }

  private static boolean areClose(Instant one, Instant other) {
    return Duration.between(one, other).abs().compareTo(NOTICE) <= 0;
  }

  /** Returns what the catalog should be told, once the snapshot's alerts have been explained. */
  List<PageChange.ExplainAbsence> changes(AlertSnapshot snapshot) {
    if (snapshot.problem() != null) {
      return List.of();
    }
    Map<String, String> changed = new TreeMap<>(seenToExplain);
    changed.keySet().removeAll(recorded.keySet());
    recorded.forEach(
        (id, server) -> {
          Entry alert = snapshot.alerts().get(id);
          if (!restingSince.containsKey(server)
              || (alert != null && Undecided.causesIn(alert).isEmpty())) {
            changed.put(id, "");
          }
        });
    return changed.entrySet().stream()
        .limit(MAX_CHANGES_AT_ONCE)
        .map(one -> new PageChange.ExplainAbsence(one.getKey(), one.getValue()))
        .toList();
  }
}
