package io.leeway.coordinator.evaluation;

import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import java.util.function.BooleanSupplier;

/**
 * When a beat's queries that have no bounded answer are answered with what there is.
 *
 * <p>News of a silent source must not wait. But if the cluster itself is late, with an election in
 * the catalog or a coordinator that has failed or is slow, then the last beat's answers are good
 * for a while yet. They are left standing through an overtime, in which the new ones usually come.
 */
public final class AnswerDeadline {
  /** So that clients hear why a beat has no answer before the last beat's expires. */
  private static final long DELIVERY_US = 100_000;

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
  public boolean advance(TimeFix now, Timetable timetable, BooleanSupplier clusterIsLate) {
    long earliestUs = now.time().earliestUs();
    if (stage == Stage.FINAL || earliestUs < stageEndsUs(timetable)) {
      return false;
    }
    boolean extension = earliestUs < extensionEndsUs(timetable) && clusterIsLate.getAsBoolean();
    stage = extension ? Stage.EXTENSION : Stage.FINAL;
    return true;
  }

  /** On the monotonic clock. */
  public long nextStageAtUs(TimeFix now, Timetable timetable) {
    return stage == Stage.FINAL ? Long.MAX_VALUE : now.monotonicAfter(stageEndsUs(timetable));
  }

  private long stageEndsUs(Timetable timetable) {
    return stage == Stage.PENDING ? beatUs + Timetable.DEADLINE_US : extensionEndsUs(timetable);
  }

  private long extensionEndsUs(Timetable timetable) {
    return beatUs - timetable.beatUs() + timetable.shelfLifeUs() - DELIVERY_US;
  }
}
