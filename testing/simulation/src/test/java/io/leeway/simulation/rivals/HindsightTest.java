package io.leeway.simulation.rivals;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HindsightTest {
  private static final int LIMIT = 9;

  /** More than the bits of one long. */
  private static final int BEATS = 70;

  @Test
  void theTrueOptimumLiesBetweenTheLowerBoundAndTheWidthsFound() {
    Budgets budgets = Traces.oneTotal(3, LIMIT);
    for (int seed = 0; seed < 20; seed++) {
      Trace trace = randomWalks(new Random(seed));

      Hindsight.Outcome outcome = new Hindsight(trace, List.of(budgets, budgets)).solve();

      double optimum = trace.percentOfStreaming(fewestReports(trace, 0, LIMIT, LIMIT));
      assertThat(outcome.atLeastPercent()).isBetween(0.8 * optimum, optimum + 1e-9);
      assertThat(outcome.foundPercent()).isBetween(optimum - 1e-9, 1.3 * optimum);
    }
  }

  @Test
  void aHopelessSourceGivesUpItsShareSoThatTheOthersNeverReport() {
    Trace trace =
        Traces.of(1, 10, 1, 4, (step, metric, source) -> step % 2 * (source == 0 ? 50 : 1));

    Hindsight.Outcome outcome = new Hindsight(trace, List.of(Traces.oneTotal(4, 3.5))).solve();

    assertThat(outcome.foundPercent()).isCloseTo(100.0 / 9 / 4, within(1e-9));
  }

  @Test
  void aMenuListsEveryReachThatChangesAnEscape() {
    CandidateWidths menu = CandidateWidths.of(new double[] {0, 1, 3, 3}, 10);

    assertThat(menu.reaches()).containsExactly(0, 1, 3);
    assertThat(menu.escapes()).containsExactly(0b110, 0b100, 0);
  }

  /** Of three sources, each more restless than the last, with two metrics. */
  private static Trace randomWalks(Random random) {
    int[][] at = new int[2][3];
    return Traces.of(
        1,
        BEATS,
        2,
        3,
        (step, metric, source) -> {
          at[metric][source] += random.nextInt(-1 - source, 2 + source);
          return at[metric][source];
        });
  }

  /** By trying every whole reach, which is enough because the values are whole. */
  private static int fewestReports(Trace trace, int source, int firstRoom, int secondRoom) {
    if (source == trace.sources()) {
      return 0;
    }
    int fewest = Integer.MAX_VALUE;
    for (int first = 0; first <= firstRoom; first++) {
      for (int second = 0; second <= secondRoom; second++) {
        int others = fewestReports(trace, source + 1, firstRoom - first, secondRoom - second);
        fewest = Math.min(fewest, others + reports(trace, source, first, second));
      }
    }
    return fewest;
  }

  private static int reports(Trace trace, int source, int... reaches) {
    float[] centres = {trace.values()[0][0][source], trace.values()[0][1][source]};
    int reports = 0;
    for (int beat = 1; beat <= BEATS; beat++) {
      boolean escaped = false;
      for (int metric = 0; metric < centres.length; metric++) {
        float value = trace.values()[beat * Traces.BEAT_STEPS][metric][source];
        if (Math.abs(value - centres[metric]) > reaches[metric]) {
          centres[metric] = value;
          escaped = true;
        }
      }
      reports += escaped ? 1 : 0;
    }
    return reports;
  }
}
