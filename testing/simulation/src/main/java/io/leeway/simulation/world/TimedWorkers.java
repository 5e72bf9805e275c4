package io.leeway.simulation.world;

import io.leeway.coordinator.evidence.Workers;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Runs a coordinator's tasks one at a time, and works out how much sooner they would have ended on
 * real threads. It assumes that each task would take as long there.
 */
public final class TimedWorkers implements Workers {
  /** A helper takes about this long to wake. */
  private static final long WAKING_NANOS = 100_000;

  private final int count;
  private long savedNanos;

  public TimedWorkers(int count) {
    this.count = count;
  }

  @Override
  public int count() {
    return count;
  }

  @Override
  public long[] runAll(List<Runnable> tasks, int helpers) {
    PriorityQueue<Long> freeAtNanos = new PriorityQueue<>(List.of(0L));
    while (freeAtNanos.size() <= Math.min(helpers, tasks.size() - 1)) {
      freeAtNanos.add(WAKING_NANOS);
    }
    long[] takenNanos = new long[tasks.size()];
    long endNanos = 0;
    for (int task = 0; task < takenNanos.length; task++) {
      long beganNanos = Effort.threadNanos();
      tasks.get(task).run();
      takenNanos[task] = Effort.threadNanos() - beganNanos;
      long freeNanos = freeAtNanos.remove() + takenNanos[task];
      freeAtNanos.add(freeNanos);
      endNanos = Math.max(endNanos, freeNanos);
    }
    savedNanos += Arrays.stream(takenNanos).sum() - endNanos;
    // No link is charged for real time, so that a replay repeats.
    return new long[tasks.size()];
  }

  /** Returns the time that the coordinators' own threads have been spared since the last call. */
  public long takeSavedNanos() {
    long taken = savedNanos;
    savedNanos = 0;
    return taken;
  }
}
