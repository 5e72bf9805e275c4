package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.SourceConfig;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.truth.Page;
import io.leeway.simulation.truth.Page.Line;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.SourceHost;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three sites are far from the coordinators, and have a server each with 60 customers. */
class FarRankingTest {
  private final double[] traffic = IntStream.range(0, 60).mapToDouble(n -> 1e3 / (n + 1)).toArray();

  @ParameterizedTest
  @ValueSource(longs = {100_000, 150_000})
  void aNewLeaderIsFoundByTheOnlyProbeThatThereIsTimeFor(long oneWayUs) {
    assertStaysBounded(oneWayUs, 2);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 603: there is no time for a ranking's second probe",
      withExceptions = AssertionError.class)
  void aNewLeaderIsFoundWhenFiveFallAtOnce() {
    assertStaysBounded(150_000, 5);
  }

  /** So many of the customers that follow the largest lose nearly all their traffic. */
  private void assertStaysBounded(long oneWayUs, int falling) {
    ScenarioCluster scene =
        new ScenarioCluster(
            world ->
                world
                    .network()
                    .impair(
                        (from, to) ->
                            from instanceof CoordinatorHost || to instanceof CoordinatorHost,
                        Conditions.delayed(oneWayUs, 0)));
    List.of("a", "b", "c").forEach(site -> addServer(scene, site));
    scene.run(6 * BEAT_US);
    scene.put("customers", "topk(2, sum by (customer) (traffic)) within 2%");
    scene.run(20 * BEAT_US);

    Arrays.fill(traffic, 1, 1 + falling, 1);

    assertThat(answersTo("customers", scene.run(4 * BEAT_US)))
        .extracting(Answer::status)
        .containsOnly(Status.BOUNDED);
  }

  private void addServer(ScenarioCluster scene, String site) {
    String id = site + "9";
    SourceConfig.Builder config = SourceConfig.builder(id).label("site", site);
    scene.world.relaysOf(site).forEach(relay -> config.relay(relay.address()));
    SourceHost host = scene.world.addSource(id, config.build());
    host.addInput();
    host.start();
    scene.runPastBeat(BEAT_US / 2);
    scene.world.timeline().every(BEAT_US, () -> host.publish(new Page(id, Map.of(), page(), true)));
  }

  private List<Line> page() {
    return IntStream.range(0, traffic.length)
        .mapToObj(customer -> new Line("traffic", "customer", "c" + customer, traffic[customer]))
        .toList();
  }
}
