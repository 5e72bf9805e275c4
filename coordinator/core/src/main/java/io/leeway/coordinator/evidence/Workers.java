package io.leeway.coordinator.evidence;

import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Runs a coordinator's tasks side by side, while its own thread takes part and does nothing else.
 * So a task may read any of the coordinator's state, but may write only what no other task uses.
 */
public interface Workers {
  /** A coordinator that has one core does every task itself. */
  Workers NONE =
      new Workers() {
        @Override
        public int count() {
          return 0;
        }

        @Override
        public long[] runAll(List<Runnable> tasks, int helpers) {
          tasks.forEach(Runnable::run);
          return new long[tasks.size()];
        }
      };

  /** Returns how many threads can help the caller's. */
  int count();

  /**
   * Returns how many helpers some work is worth. Each should have about half a millisecond of it,
   * which is several times what waking takes.
   *
   * @param cells how many it goes through
   */
  default int helpersFor(long cells) {
    return (int) Math.min(count(), cells / 3_000);
  }

  /**
   * Runs each task once, in any order, and returns when all have ended. If any has thrown, so does
   * this.
   *
   * @param helpers the most threads that are worth waking
   * @return the processor time that each task took, in microseconds
   */
  long[] runAll(List<Runnable> tasks, int helpers);

  /** Runs so many numbered tasks, side by side if they go through enough cells in all. */
  default void forEach(int tasks, long cells, IntConsumer task) {
    int helpers = helpersFor(cells);
    if (helpers == 0 || tasks < 2) {
      IntStream.range(0, tasks).forEach(task);
    } else {
      runAll(
          IntStream.range(0, tasks).<Runnable>mapToObj(at -> () -> task.accept(at)).toList(),
          helpers);
    }
  }
}
