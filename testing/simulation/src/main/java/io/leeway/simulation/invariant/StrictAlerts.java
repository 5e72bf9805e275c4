package io.leeway.simulation.invariant;

import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Alert;
import io.leeway.simulation.truth.Truth;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/**
 * Judges one coordinator's alerts that tolerate nobody. Each is decided over all the members,
 * unless it fires after a wait that left out beats for which the coordinator had no bounded answer
 * and some agent has no record.
 */
final class StrictAlerts {
  private static final long LONGEST_TRIAL_US = 600_000_000;

  private final Truth truth;
  private final Map<String, Set<Long>> boundedUs = new HashMap<>();

  /** The instants at which a living member was missing, and some member truly had no sample. */
  private final Map<String, Set<Long>> unsampledUs = new HashMap<>();

  StrictAlerts(Truth truth) {
    this.truth = truth;
  }

  /**
   * Takes an answer, and whether the truth shows that some member's input gave no sample for it.
   */
  void note(String key, Answer answer, BooleanSupplier lackedASample) {
    if (answer.status() == Status.BOUNDED) {
      boundedUs.computeIfAbsent(key, first -> new HashSet<>()).add(answer.timestampUs());
    } else if (TrueAlerts.lacksALivingMember(answer)
        && (lackedASample.getAsBoolean() || lacksANewRun(answer))) {
      unsampledUs.computeIfAbsent(key, first -> new HashSet<>()).add(answer.timestampUs());
    }
  }

  private boolean lacksANewRun(Answer answer) {
    return answer.result().coverage().missing().sources().stream()
        .anyMatch(server -> truth.hadLatelyStarted(server, answer.timestampUs()));
  }

  boolean isBorneOut(
      String key,
      Alert alert,
      long timestampUs,
      AlertDecision decision,
      LongPredicate bearsOut,
      LongPredicate canBeRecalled) {
    if (decision.basis() == Basis.ALL) {
      return TrueAlerts.isBorneOut(truth, alert, timestampUs, decision.state(), bearsOut);
    }
    Set<Long> seen = boundedUs.getOrDefault(key, Set.of());
    return decision.state() == AlertState.FIRING
        && alert.forUs() > 0
        && TrueAlerts.hasHeldAroundGaps(
            truth,
            alert,
            timestampUs - LONGEST_TRIAL_US,
            timestampUs,
            bearsOut,
            atUs -> seen.contains(atUs) || canBeRecalled.test(atUs),
            unsampledUs.getOrDefault(key, Set.of())::contains);
  }
}
