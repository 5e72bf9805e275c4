package io.leeway.core.round;

import io.leeway.protocol.time.Rhythm;
import io.leeway.protocol.time.TimeFix;
import java.util.function.BooleanSupplier;

/**
 * When a beat's queries that have no bounded answer are answered with what there is.
 *
 * <p>News of a silent source must not wait. But if the cluster itself is late, with an election in
 * the catalog or a coordinator that has failed or is slow, then the last beat's answers are good
 * for a while yet. They are left standing through an overtime, in which the new ones usually come.
 */
final class Verdict {
  /** So that clients hear why a beat has no answer before the last beat's expires. */
  private static final long DELIVERY_US = 100_000;

  private enum Stage {
    PENDING,
    OVERTIME,
    FINAL
  }

  private final long beatUs;
  private Stage stage = Stage.PENDING;

  Verdict(long beatUs) {
    this.beatUs = beatUs;
  }

  boolean isGiven() {
    return stage != Stage.PENDING;
  }

  boolean isInOvertime() {
    return stage == Stage.OVERTIME;
  }

  /** Returns whether it has moved on, so that every query must be looked at again. */
  boolean advance(TimeFix now, Rhythm rhythm, BooleanSupplier clusterIsLate) {
    long earliestUs = now.time().earliestUs();
    if (stage == Stage.FINAL || earliestUs < stageEndsUs(rhythm)) {
      return false;
    }
    boolean overtime = earliestUs < overtimeEndsUs(rhythm) && clusterIsLate.getAsBoolean();
    stage = overtime ? Stage.OVERTIME : Stage.FINAL;
    return true;
  }

  /** On the monotonic clock. */
  long nextStageAtUs(TimeFix now, Rhythm rhythm) {
    return stage == Stage.FINAL ? Long.MAX_VALUE : now.monotonicAfter(stageEndsUs(rhythm));
  }

  private long stageEndsUs(Rhythm rhythm) {
    return stage == Stage.PENDING ? beatUs + Rhythm.VERDICT_US : overtimeEndsUs(rhythm);
  }

  private long overtimeEndsUs(Rhythm rhythm) {
    return beatUs - rhythm.beatUs() + rhythm.shelfLifeUs() - DELIVERY_US;
  }
}
