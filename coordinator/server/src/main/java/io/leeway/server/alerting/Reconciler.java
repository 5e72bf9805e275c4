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
  /** An alert that no coordinator renews ends after this long, as one of Prometheus's does. */
  static final Duration VALIDITY = Duration.ofMinutes(4);

  private Reconciler() {}

  static List<AlertmanagerAlert> changes(
      AlertStates known, List<AlertmanagerAlert> active, Instant now) {
    Instant renewedUntil = now.plus(VALIDITY);
    List<AlertmanagerAlert> changes = new ArrayList<>();
    Map<Map<String, String>, AlertmanagerAlert> firing = new HashMap<>();
    known.firing(renewedUntil).forEach(alert -> firing.put(alert.labels(), alert));
    for (AlertmanagerAlert alert : active) {
      if (firing.containsKey(alert.labels())) {
        continue;
      }
      AlertStates.Verdict verdict = known.verdictOn(alert.labels());
      if (verdict == null) {
        continue;
      }
      // Another coordinator may have started it by a later answer than this one has yet.
      if (verdict.state() == AlertState.CLEAR && verdict.at().isAfter(alert.startsAt())) {
        changes.add(alert.endingAt(verdict.at()));
      } else if (alert.endsAt().isBefore(now.plus(VALIDITY.dividedBy(2)))) {
        changes.add(alert.endingAt(renewedUntil));
      }
    }
    changes.addAll(firing.values());
    return changes;
  }
}
