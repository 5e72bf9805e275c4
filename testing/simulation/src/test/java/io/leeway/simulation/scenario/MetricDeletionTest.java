package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Roster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages name a metric by its index, which a deletion frees for another. */
class MetricDeletionTest {
  private static final Metric OTHER = new Metric("other", "", 0, 1, 0.001);
  private static final Metric COARSE_LOAD = new Metric("load", "", 0, 5_000, 0.5);

  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void twoDeletedMetricsChangeNoAnswer() {
    for (String name : List.of("typo1", "typo2")) {
      scene.submit(new Command.DeclareMetric(new Metric(name, "", 0, 1, 1)));
    }
    scene.run(BEAT_US);
    scene.submit(new Command.DeleteMetric("typo1"));
    scene.submit(new Command.DeleteMetric("typo2"));

    assertThat(scene.run(6 * BEAT_US))
        .isNotEmpty()
        .allMatch(told -> told.answer().result().status() == Status.BOUNDED);
    assertThat(scene.catalog().rosters().latest().metrics())
        .endsWith(Roster.DELETED, Roster.DELETED);
  }

  @ParameterizedTest
  @ValueSource(longs = {90_000, 900_000, 5_400_000})
  void aMetricThatComesBackUnderAnotherIndexIsAnsweredRightly(long gapUs) {
    List.copyOf(scene.catalog().queries().keySet())
        .forEach(id -> scene.submit(new Command.DeleteQuery(id)));
    for (Command step :
        List.of(
            new Command.DeleteMetric("load"),
            new Command.DeclareMetric(OTHER),
            new Command.DeclareMetric(COARSE_LOAD))) {
      scene.run(gapUs);
      scene.submit(step);
    }
    scene.run(gapUs);
    scene.put("again", "sum(load) within 1%");
    scene.run(BEAT_US / 2);
    scene.ownerOf("a").kill();
    scene.run(6 * BEAT_US);
    assertThat(scene.catalog().rosters().latest().metrics()).containsExactly(OTHER, COARSE_LOAD);

    scene.submit(new Command.DeleteMetric("other"));
    assertThat(scene.run(6 * BEAT_US))
        .isNotEmpty()
        .allMatch(told -> told.answer().result().status() == Status.BOUNDED);
    assertThat(scene.catalog().rosters().latest().metrics())
        .containsExactly(Roster.DELETED, COARSE_LOAD);
  }
}
