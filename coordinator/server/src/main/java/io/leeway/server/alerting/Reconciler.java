package io.leeway.server.alerting;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.model.query.Schema;
import io.leeway.server.series.LabelOrder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Works out what to post so that an Alertmanager agrees with what this coordinator knows. An alert
 * starts when it certainly fires, and ends when it is certainly clear. While it is unknown it stays
 * as it is. So coordinators that know less never undo the work of those that know more.
 */
final class Reconciler {
  /** One of Leeway's own alerts that no coordinator renews ends after this long. */
  static final Duration VALIDITY = Duration.ofMinutes(4);

  /** A query's alert lasts far longer, since the coordinators' silence does not end its trouble. */
  static final Duration PAGE_VALIDITY = Duration.ofDays(1);

  /**
   * A query starts no more pages about a server that has this many undecided. The server could
   * otherwise fill Alertmanager with groups that it reports once each.
   */
  private static final int MAX_UNDECIDED = 1_000;

  private Reconciler() {}

  static List<AlertmanagerAlert> changes(
      AlertStates known, List<AlertmanagerAlert> active, Instant now) {
    Map<Map<String, String>, AlertmanagerAlert> activeByLabels = LabelOrder.newMap();
    active.forEach(alert -> activeByLabels.put(alert.labels(), alert));
    Map<Map<String, String>, AlertmanagerAlert> firing = LabelOrder.newMap();
    known.firing(activeByLabels, now).forEach(alert -> firing.put(alert.labels(), alert));
    List<AlertmanagerAlert> changes = new ArrayList<>();
    Map<Map<String, String>, Integer> undecided = LabelOrder.newMap();
    for (AlertmanagerAlert alert : active) {
      if (firing.containsKey(alert.labels())) {
        continue;
      }
      AlertStates.Verdict verdict = known.verdictOn(alert);
      if (verdict == null) {
        continue;
      }
      if (verdict.state() != AlertState.CLEAR) {
        undecided.merge(originOf(alert), 1, Integer::sum);
      }
      Duration validity = AlertMessages.isLeewaysOwn(alert) ? VALIDITY : PAGE_VALIDITY;
      // Another coordinator may have started it by a later answer than this one has yet.
      if (verdict.state() == AlertState.CLEAR && verdict.at().isAfter(alert.startsAt())) {
        changes.add(alert.endingAt(verdict.at()));
      } else if (alert.endsAt().isBefore(now.plus(validity.dividedBy(2)))) {
        changes.add(alert.endingAt(now.plus(validity)));
      }
    }
    for (AlertmanagerAlert alert : firing.values()) {
      if (activeByLabels.containsKey(alert.labels())
          || undecided.getOrDefault(originOf(alert), 0) < MAX_UNDECIDED) {
        changes.add(alert);
      }
    }
    return changes;
  }

  /** The labels that say which alert this is, and about which server if it is about one. */
  private static Map<String, String> originOf(AlertmanagerAlert alert) {
    Map<String, String> origin = new TreeMap<>(alert.labels());
    origin
        .keySet()
        .retainAll(
            Set.of(AlertmanagerAlert.NAME_LABEL, AlertmanagerAlert.QUERY_LABEL, Schema.INSTANCE));
    return origin;
  }
}
