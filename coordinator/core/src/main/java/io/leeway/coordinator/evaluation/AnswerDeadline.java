package io.leeway.coordinator.evaluation;

import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.TimeFix;
import java.util.function.BooleanSupplier;

/**
 * When a beat's queries that have no bounded answer are answered with what there is.
 *
 * <p>A silent source must be flagged at once. But if the cluster itself is late, with an election
 * in the catalog or a coordinator that has failed or is slow, then the last beat's answers are good
 * for a while yet. So the deadline gets an extension, during which the new ones usually come.
 */
public final class AnswerDeadline {

  private enum Stage {
    PENDING,
    EXTENSION,
    FINAL
  }

  private final long beatUs;
  private Stage stage = Stage.PENDING;

  public AnswerDeadline(long beatUs) {
    this.beatUs = beatUs;
  }

  public boolean isGiven() {
    return stage != Stage.PENDING;
  }

  boolean isInExtension() {
    return stage == Stage.EXTENSION;
  }

  /** Returns whether it has moved on, so that every query must be looked at again. */
  public boolean advance(TimeFix now, BooleanSupplier clusterIsLate) {
    long earliestUs = now.time().earliestUs();
    if (stage == Stage.FINAL || earliestUs < stageEndsUs()) {
      return false;
    }
    boolean extension =
        earliestUs < beatUs + AnswerTimes.EXTENSION_US && clusterIsLate.getAsBoolean();
    stage = extension ? Stage.EXTENSION : Stage.FINAL;
    return true;
  }

  /** On the monotonic clock. */
  public long nextStageAtUs(TimeFix now) {
    return stage == Stage.FINAL ? Long.MAX_VALUE : now.monotonicAfter(stageEndsUs());
  }

  private long stageEndsUs() {
    return stage == Stage.PENDING
        ? beatUs + AnswerTimes.DEADLINE_US
        : beatUs + AnswerTimes.EXTENSION_US;
  }
}
