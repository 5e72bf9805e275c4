package io.leeway.simulation.rivals;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.leeway.simulation.rivals.Rivals.Tried;
import io.leeway.simulation.rivals.Tuning.Growth;
import java.util.BitSet;
import java.util.Collections;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClassicFiltersTest {
  @Test
  void aStillFleetSendsOneHeartbeatABeat() {
    Tried tried = run(Traces.of(1, 10, 1, 9, (step, metric, source) -> 5), 9, Tuning.PAPER);

    assertThat(tried.escapesPercent()).isZero();
    assertThat(tried.growthPercent()).isZero();
    assertThat(tried.heartbeatsPercent()).isCloseTo(100.0 / 9, within(1e-9));
  }

  @Test
  void valuesThatEscapeTogetherShareAMessageWhichRenewsTheLease() {
    // With a reach of 2, a ramp escapes at every third step.
    Tried tried = run(Traces.of(1, 10, 2, 4, (step, metric, source) -> step), 8, Tuning.UNIFORM);

    assertThat(tried.escapesPercent()).isCloseTo(100.0 / 3, within(1e-9));
    assertThat(tried.heartbeatsPercent()).isZero();
  }

  @Test
  void widthMovesFromStillSourcesToARestlessOne() {
    Trace trace = Traces.of(20, 10, 1, 4, (step, metric, source) -> source == 2 ? step % 2 * 3 : 0);

    assertThat(run(trace, 4, Tuning.UNIFORM).escapesPercent()).isEqualTo(25);
    // Never to none: a filter that nothing escapes from shrinks until something does.
    assertThat(run(trace, 4, new Tuning(Growth.GREEDY, 2, 0.1)).escapesPercent())
        .isBetween(1.0, 10.0);
  }

  @Test
  void burdenIsJudgedAgainstTheTargetsOfASourcesOwnQueries() {
    // Source 0 escapes most, but no more than its rack mate. Source 2 stands out in its rack.
    int[][] members = {{0, 1}, {2, 3}, {0, 1, 2, 3}};
    Budgets budgets = Budgets.of(members, new double[] {3, 3, 4}, new double[] {9, 9, 9, 9});
    AdaptiveWidths widths = new AdaptiveWidths(budgets, Tuning.PAPER);
    IntStream.of(0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 3).forEach(widths::onEscape);

    BitSet grown = new BitSet();
    widths.adjust(grown);

    assertThat(widths.reach(2)).isCloseTo(1.15, within(1e-9));
    assertThat(widths.reach(0)).isCloseTo(0.95, within(1e-9));
    assertThat(grown.stream()).contains(2);
  }

  @Test
  void noTuningOverspendsABudgetOrPassesACap() {
    Random random = new Random(1);
    int[][] members = {{0, 1, 2}, {2, 3, 4}, {0, 4}, {0, 1, 2, 3, 4}};
    Budgets budgets =
        Budgets.of(members, new double[] {3, 6, 1, 7}, new double[] {9, 0.5, 9, 9, 9});

    for (Tuning tuning : Tuning.sweep()) {
      AdaptiveWidths widths = new AdaptiveWidths(budgets, tuning);
      for (int period = 0; period < 20; period++) {
        random.ints(6, 0, 5).forEach(widths::onEscape);
        widths.adjust(new BitSet());
        double[] reaches = IntStream.range(0, 5).mapToDouble(widths::reach).toArray();
        assertThat(budgets.room(reaches)).matches(ClassicFiltersTest::noneNegative);
        assertThat(reaches[1]).isLessThanOrEqualTo(0.5 + 1e-9);
      }
    }
  }

  private static boolean noneNegative(double[] room) {
    return IntStream.range(0, room.length).allMatch(budget -> room[budget] > -1e-9);
  }

  private static Tried run(Trace trace, double limit, Tuning tuning) {
    Budgets budgets = Traces.oneTotal(trace.sources(), limit);
    return new ClassicFilters(trace, Collections.nCopies(trace.metrics(), budgets), tuning)
        .run((heldValues, step) -> {});
  }
}
