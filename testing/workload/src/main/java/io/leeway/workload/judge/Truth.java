package io.leeway.workload.judge;

import io.leeway.workload.Workload;
import io.leeway.workload.record.Applied;
import io.leeway.workload.record.Run;
import java.io.IOException;
import java.util.function.IntToLongFunction;

/**
 * Which steps' values a source may have held at an instant, going by when they were handed over.
 */
final class Truth {
  /** The step of a source that has been handed nothing yet. */
  static final int NO_STEP = -1;

  private final Workload workload;
  private final Applied applied;
  private final Run run;

  Truth(Workload workload, Applied applied, Run run) {
    this.workload = workload;
    this.applied = applied;
    this.run = run;
  }

  /** The last step that had surely been handed over. */
  int oldestStep(int source, long instantUs) {
    long limitUs = instantUs - run.startUs() - run.clockSlackUs() - 1;
    return lastStepBy(limitUs, step -> applied.afterUs(step, source));
  }

  /** The last step whose handover may have begun. */
  int newestStep(int source, long instantUs) {
    long limitUs = instantUs - run.startUs() + run.clockSlackUs();
    return lastStepBy(limitUs, step -> applied.beforeUs(step, source));
  }

  /**
   * Checks that no value was handed over early or out of order, and returns each step's worst
   * delay.
   */
  long[] worstLagsUs() throws IOException {
    long[] worstUs = new long[workload.outline().steps()];
    for (int step = 0; step < workload.outline().steps(); step++) {
      for (int source = 0; source < workload.fleet().size(); source++) {
        long beforeUs = applied.beforeUs(step, source);
        long lagUs = beforeUs - workload.dueUs(step, source);
        if (lagUs + run.clockSlackUs() < 0
            || applied.afterUs(step, source) < beforeUs
            || (step > 0 && beforeUs < applied.afterUs(step - 1, source))) {
          throw new IOException(
              "applied.u32: step %d of source %d is early or out of order".formatted(step, source));
        }
        worstUs[step] = Math.max(worstUs[step], lagUs);
      }
    }
    return worstUs;
  }

  /** No step is handed over before it is due, so the search goes back from the one due. */
  private int lastStepBy(long limitUs, IntToLongFunction handoverUs) {
    long due = Math.floorDiv(limitUs + run.clockSlackUs(), workload.outline().stepUs());
    int step = (int) Math.max(NO_STEP, Math.min(due, workload.outline().steps() - 1));
    while (step > NO_STEP && handoverUs.applyAsLong(step) > limitUs) {
      step--;
    }
    return step;
  }
}
