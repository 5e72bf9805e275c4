package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.model.metric.Metric;
import io.leeway.simulation.world.Conditions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Twins that are above a metric's range join just as that range is widened to hold them. */
class JoiningTwinsRangeTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void theyAreAssumedToBeWithinTheNewRange() {
    Runnable restore = scene.world.log().impair((host, way) -> true, Conditions.CUT);
    scene.submit(new Command.DeclareMetric(new Metric("load", "", 0, 10_000, 0.1)));
    scene.startRun("a9", "a", 1, 5_000);
    scene.startRun("a9", "a", 2, 5_000);
    scene.run(3 * BEAT_US);
    restore.run();
    scene.run(10 * BEAT_US);

    assertThat(answersTo("all", scene.run(2 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.range() != null && Double.isFinite(answer.range().hi()));
  }

  @ParameterizedTest
  @CsvSource({"1, 50000, 100", "1, 100, 50000", "2, 50000, 100", "2, 100, 50000"})
  void aTwinInsideTheRangeDoesNotSpeakForOneOutside(int run, double first, double second) {
    scene.startRun("a9", "a", 1, first);
    scene.run(5 * BEAT_US);
    scene.startRun("a9", "a", run, second);
    scene.run(3 * BEAT_US);

    assertThat(answersTo("all", scene.run(10 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.range() != null && Double.isInfinite(answer.range().hi()));
  }
}
