package io.leeway.server.alerting;

import io.leeway.coordinator.answer.AlertState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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

  private Reconciler() {}

  static List<AlertmanagerAlert> changes(
      AlertStates known, List<AlertmanagerAlert> active, Instant now) {
    Map<Map<String, String>, AlertmanagerAlert> activeByLabels = new HashMap<>();
    active.forEach(alert -> activeByLabels.put(alert.labels(), alert));
    Map<Map<String, String>, AlertmanagerAlert> firing = new HashMap<>();
    known.firing(activeByLabels, now).forEach(alert -> firing.put(alert.labels(), alert));
    List<AlertmanagerAlert> changes = new ArrayList<>();
    for (AlertmanagerAlert alert : active) {
      if (firing.containsKey(alert.labels())) {
        continue;
      }
      AlertStates.Verdict verdict = known.verdictOn(alert);
      if (verdict == null) {
        continue;
      }
      Duration validity = AlertMessages.isLeewaysOwn(alert) ? VALIDITY : PAGE_VALIDITY;
      // Another coordinator may have started it by a later answer than this one has yet.
      if (verdict.state() == AlertState.CLEAR && verdict.at().isAfter(alert.startsAt())) {
        changes.add(alert.endingAt(verdict.at()));
      } else if (alert.endsAt().isBefore(now.plus(validity.dividedBy(2)))) {
        changes.add(alert.endingAt(now.plus(validity)));
      }
    }
    changes.addAll(firing.values());
    return changes;
  }
}
