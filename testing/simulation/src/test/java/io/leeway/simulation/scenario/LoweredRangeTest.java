package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.model.metric.Metric;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A metric's maximum is lowered to 500, long after a server has died. */
class LoweredRangeTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @ParameterizedTest
  @CsvSource({"900, true", "300, false"})
  void theServersLastValueDecidesWhetherASumIsOpen(double lastValue, boolean isOpen) {
    scene.startRun("new", "a", 1, 900);
    scene.run(4 * BEAT_US);
    scene.set("new", lastValue);
    scene.run(2 * BEAT_US);
    scene.scrap("new");
    scene.run(4 * BEAT_US);

    scene.submit(new Command.DeclareMetric(new Metric("load", "", 0, 500, 0.1)));
    scene.run(3 * BEAT_US);

    assertThat(answersTo("all", scene.run(2 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> requireNonNull(answer.range()).isOpen() == isOpen);
  }
}
