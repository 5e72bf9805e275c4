package io.leeway.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerPoolTest {
  @Test
  void runsEachTaskOnceAndShowsTheCallerWhatItWrote() {
    try (WorkerPool pool = new WorkerPool(3)) {
      int[] runs = new int[50];
      List<Runnable> tasks =
          IntStream.range(0, runs.length).<Runnable>mapToObj(task -> () -> runs[task]++).toList();
      for (int batch = 1; batch <= 500; batch++) {
        assertThat(pool.runAll(tasks, batch % 5)).hasSize(runs.length);
        assertThat(runs).containsOnly(batch);
      }
    }
  }

  @Test
  void runsTasksSideBySide() {
    try (WorkerPool pool = new WorkerPool(3)) {
      Phaser all = new Phaser(4);
      pool.runAll(Collections.<Runnable>nCopies(4, all::arriveAndAwaitAdvance), 3);
      assertThat(all.getPhase()).isOne();
    }
  }

  @Test
  void throwsWhatATaskThrewOnceTheOthersHaveEnded() {
    try (WorkerPool pool = new WorkerPool(1)) {
      boolean[] hasRun = new boolean[1];
      Runnable failing =
          () -> {
            throw new AssertionError("planted");
          };
      assertThatThrownBy(() -> pool.runAll(List.of(failing, () -> hasRun[0] = true), 1))
          .hasMessage("planted");
      assertThat(hasRun).containsOnly(true);
    }
  }
}
