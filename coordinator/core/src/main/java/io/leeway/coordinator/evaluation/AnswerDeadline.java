package io.leeway.coordinator.evaluation;

import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.TimeFix;
import java.util.function.BooleanSupplier;

/**
 * How long a beat's queries may go without an answer. Until one is answered, its clients keep the
 * previous beat's answer, which is still current.
 *
 * <p>A query waits for as long as something on its way could make it better: a digest, a partial,
 * the reply to a probe, or the catalog's confirmation. The wait ends at the deadline, which is the
 * last moment at which clients can be told before the previous answer expires. A query that has
 * just lost a source, or that lacks a zone, waits only until the beat's evidence is due. If it
 * lacked members before, it still waits for the catalog, unless its last answer lacked that too.
 */
public final class AnswerDeadline {
  private enum Stage {
    /** Evidence is not yet due. Only answers that are as good as they will get are given. */
    GATHERING,
    /** Evidence is overdue. Only queries that can still become better wait. */
    OVERDUE,
    /** Nothing is waited for. Late evidence can still improve an answer. */
    CLOSED
  }

  private final long beatUs;
  private Stage stage = Stage.GATHERING;

  public AnswerDeadline(long beatUs) {
    this.beatUs = beatUs;
  }

  public boolean isClosed() {
    return stage == Stage.CLOSED;
  }

  boolean isEvidenceDue() {
    return stage != Stage.GATHERING;
  }

  /** Whether only the queries that can still become better are waiting. */
  boolean isOverdue() {
    return stage == Stage.OVERDUE;
  }

  /** Returns whether a wait has just ended, so that every query must be looked at again. */
  public boolean advance(TimeFix now, AnswerTimes times) {
    long sinceBeatUs = now.time().earliestUs() - beatUs;
    if (isClosed() || sinceBeatUs < stageEndsUs(times)) {
      return false;
    }
    stage = sinceBeatUs < times.deadlineUs() ? Stage.OVERDUE : Stage.CLOSED;
    return true;
  }

  /** Closes the beat before its deadline, if its evidence is due and nothing is waited for. */
  public void maybeClose(BooleanSupplier isWaiting) {
    if (isOverdue() && !isWaiting.getAsBoolean()) {
      stage = Stage.CLOSED;
    }
  }

  /** On the monotonic clock. */
  public long nextStageAtUs(TimeFix now, AnswerTimes times) {
    return isClosed() ? Long.MAX_VALUE : now.monotonicAfter(beatUs + stageEndsUs(times));
  }

  private long stageEndsUs(AnswerTimes times) {
    return stage == Stage.GATHERING ? times.dueUs() : times.deadlineUs();
  }
}
