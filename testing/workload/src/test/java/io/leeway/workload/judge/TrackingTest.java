package io.leeway.workload.judge;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.workload.Aggregate;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The true max is 30 plus the whole seconds since the start, and the bound is 1. */
class TrackingTest {
  @TempDir Path folder;

  @Test
  void anAnswerGoesOffAsTheTruthMovesAway() throws IOException {
    assertThat(track(answeredOnce()).offShare()).isGreaterThan(0.8);
  }

  @Test
  void estimatesKeepTheClientCurrent() throws IOException {
    HandMadeRun run = answeredOnce();
    for (int second = 2; second < 20; second++) {
      run.estimate(second, 30 + second);
    }

    assertThat(track(run).offShare()).isZero();
  }

  @Test
  void aWidenedAnswerEndsAnEstimateAndIsNoNumber() throws IOException {
    Figures.Tracked tracked = track(answeredOnce().estimate(2, 32.5).widened(3.5, 0, 100));

    assertThat(tracked.offShare()).isZero();
    assertThat(tracked.looksWithANumber()).isLessThan(0.3);
  }

  private static HandMadeRun answeredOnce() {
    return new HandMadeRun(Aggregate.MAX).bounded(0.5, 30, 30);
  }

  private Figures.Tracked track(HandMadeRun run) throws IOException {
    return requireNonNull(run.judge(folder).figures().tracked());
  }
}
