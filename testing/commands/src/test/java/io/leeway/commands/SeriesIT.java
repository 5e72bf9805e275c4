package io.leeway.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.workload.generator.SeriesGenerator;
import io.leeway.workload.judge.Verdict;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Real processes answer all six kinds of query about series, and every answer is checked. */
class SeriesIT {
  @Test
  void noPromiseIsBroken() throws IOException, InterruptedException {
    RealRun.Writer workload =
        folder ->
            SeriesGenerator.write(
                SeriesGenerator.recipe(60, 11).withWarmup(5).withQueries(36, 1, false),
                List.of(),
                folder);

    Verdict verdict = RealRun.of("series", workload, 1).verdict();

    assertThat(verdict.examples()).isEmpty();
    assertThat(verdict.figures().operationsUnacked()).isZero();
    assertThat(verdict.figures().answersBounded()).isPositive();
  }
}
