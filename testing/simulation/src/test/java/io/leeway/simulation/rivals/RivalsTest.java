package io.leeway.simulation.rivals;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import io.leeway.simulation.rivals.Rivals.Cost;
import io.leeway.workload.Aggregate;
import io.leeway.workload.Bound;
import io.leeway.workload.Expression;
import io.leeway.workload.Selector;
import io.leeway.workload.Workload;
import io.leeway.workload.generator.Generator;
import io.leeway.workload.generator.Recipe;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RivalsTest {
  @TempDir Path folder;

  @Test
  void theRivalsRankAsTheyMustOnAnEverydayFleet() throws IOException {
    Rivals.Result result = Rivals.run(Generator.write(Recipe.of(240, 60), List.of(), folder));

    Map<String, Double> received =
        result.rivals().stream().collect(Collectors.toMap(Cost::rival, Cost::receivedPercent));
    assertThat(
            List.of(
                "hindsight, totals only: at least",
                "hindsight: at least",
                "hindsight: found",
                "sampling, aligned",
                "classic, tuned",
                "classic, uniform",
                "streaming"))
        .map(received::get)
        .isSorted();
    assertThat(received.get("hindsight: found"))
        .isLessThan(1.1 * received.getOrDefault("hindsight: at least", 0.0));
    assertThat(result.rivals())
        .filteredOn(cost -> cost.rival().equals("classic, tuned"))
        .singleElement()
        .satisfies(cost -> assertThat(cost.outsidePercent()).isLessThan(0.5));
    assertThat(RivalsText.of(result)).contains("*", "hindsight: at least");
  }

  @Test
  void queriesThatChangeAreRefused() throws IOException {
    Workload churn =
        Generator.write(Recipe.of(60, 60).withQueries(500, 1, true), List.of(), folder);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Rivals.run(churn))
        .withMessageContaining("without churn");
  }

  @Test
  void samplesOfARampGoStale() {
    Trace trace = Traces.of(1, 5, 1, 9, (step, metric, source) -> step);
    AccuracyJudge judge =
        new AccuracyJudge(trace, List.of(question(Aggregate.AVG, new Bound(3.5, 0))));

    // Aligned samples are 0 to 8 steps old in turn; staggered ones are always 4 on average.
    assertThat(Sampling.alignedOutsidePercent(trace, judge)).isCloseTo(500.0 / 9, within(1e-9));
    assertThat(Sampling.staggeredOutsidePercent(trace, judge)).isEqualTo(100);
  }

  @Test
  void totalsShareTheirStrictestBoundAndRanksCapEachMember() {
    Trace trace = Traces.of(1, 1, 1, 9, (step, metric, source) -> 100);
    List<RivalQuery> questions =
        List.of(
            question(Aggregate.SUM, new Bound(0, 0.05), new Bound(0, 0.01)),
            question(Aggregate.AVG, new Bound(2, 0)),
            question(Aggregate.MAX, new Bound(0, 0.03)));

    Budgets budgets = Budgets.of(new AccuracyJudge(trace, questions), 0, 9);

    assertThat(budgets.limits()).containsExactly(new double[] {9, 18}, within(1e-9));
    assertThat(budgets.caps()[0]).isCloseTo(3, within(1e-9));
  }

  private static RivalQuery question(Aggregate aggregate, Bound... bounds) {
    Expression expression = new Expression(aggregate, 0, "load", Selector.EVERYONE);
    return new RivalQuery(expression, 0, new int[] {0, 1, 2, 3, 4, 5, 6, 7, 8}, List.of(bounds));
  }
}
