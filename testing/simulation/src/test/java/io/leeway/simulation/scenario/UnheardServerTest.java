package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.answer.Answer;
import io.leeway.model.roster.Member;
import io.leeway.protocol.join.StatedMetrics;
import io.leeway.protocol.join.Verdict;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A server for which no enrolled agent speaks may have any metric, and any number of series. */
class UnheardServerTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void anExpectedServerMayHaveManySeriesOfADeclaredMetric() {
    expect("x");

    assertThat(latest("all").missingSources()).containsExactly("x");
    assertThat(requireNonNull(latest("all").range()).hi()).isInfinite();
    assertThat(requireNonNull(latest("b").range()).hi()).isEqualTo(1_000);
    assertThat(latest("a").missing()).isZero();
  }

  @Test
  void anExpectedServerMayHaveAGaugeThatItsRetiredAgentLacked() {
    expect("x");
    var agent = scene.startWithoutGauge("x", "b");
    scene.run(5 * BEAT_US);
    agent.kill();
    scene.run(3 * BEAT_US);
    scene.submit(new Command.Retire(List.of("x")));
    scene.run(5 * BEAT_US);

    assertThat(latest("all").missingSources()).containsExactly("x");
  }

  @Test
  void aRefusedServerCostsOneValueOnlyIfItHasStatedItsGauge() {
    refuse("x", "r1", new StatedMetrics(List.of("load"), true));
    assertThat(requireNonNull(latest("all").range()).hi()).isBetween(1_800.0, 1_900.0);

    refuse("y", "r1", StatedMetrics.UNKNOWN);
    assertThat(requireNonNull(latest("all").range()).hi()).isInfinite();
  }

  @Test
  void refusedServersThatShareAnIdAreEachMissing() {
    List<String> runs = List.of("r1", "r2");
    for (String run : runs) {
      scene.put(run, "sum(load{run='%s'}) within 1".formatted(run));
      refuse("x", run, new StatedMetrics(List.of("load"), false));
    }

    List<ScenarioCluster.Told> told = scene.run(8 * BEAT_US);

    for (String run : runs) {
      assertThat(ScenarioCluster.answersTo(run, told)).extracting(Answer::missing).containsOnly(1);
    }
  }

  private void refuse(String id, String run, StatedMetrics metrics) {
    var labels = new TreeMap<>(Map.of("site", "b", "run", run));
    for (var host : scene.world.relaysOf("b")) {
      scene
          .world
          .timeline()
          .every(
              BEAT_US / 4,
              () -> host.relay().onKeyRequest(id, labels, metrics, Verdict.TOKEN_EXPIRED));
    }
    scene.run(4 * BEAT_US);
  }

  private void expect(String id) {
    scene.submit(
        new FleetChange.Expect(List.of(Member.unheard(id, new TreeMap<>(Map.of("site", "b"))))));
    scene.run(4 * BEAT_US);
  }

  private Answer latest(String query) {
    return scene.read(scene.ownerOf("b"), query);
  }
}
