package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Reason;
import io.leeway.link.Probe;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MissingMembersTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void withoutTheCatalogEveryBeatStillGivesTheIntervalOverThoseThatReported() {
    scene.source("a2").kill();
    scene.world.log().impair((host, way) -> true, Conditions.CUT);
    scene.run(2 * BEAT_US);

    assertThat(answersTo("all", scene.run(10 * BEAT_US)))
        .hasSize(10 * scene.world.coordinators().size())
        .allMatch(answer -> answer.reason() == Reason.CATALOG_UNCONFIRMED)
        .allMatch(answer -> answer.reported() != null && answer.reported().lo() > 600)
        .allMatch(answer -> answer.missingSources().equals(List.of("a2")));
  }

  /** The dead server may hold 1,000, which is half of what the bound allows. */
  @Test
  void theAllocatorLeavesRoomForADeadServerSoThatNothingNeedBeProbed() {
    deleteQueries();
    scene.put("roomy", "sum(load) within 1000");
    scene.run(6 * BEAT_US);
    scene.source("a2").kill();
    scene.run(6 * BEAT_US);
    List<Probe> probes = recordProbes();

    assertThat(answersTo("roomy", scene.run(3 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.missing() == 1 && answer.estimate().withinBound());
    assertThat(probes).isEmpty();
  }

  @Test
  void aToleratedQueryWaitsForASlowCatalogAsABoundedOneDoes() {
    scene.put("tolerant", "sum(load) within 1% tolerate 1 missing");
    scene.source("a2").kill();
    scene.run(4 * BEAT_US);
    scene.world.log().impair((host, way) -> true, Conditions.delayed(400_000, 0));

    assertThat(answersTo("tolerant", scene.run(3 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.estimate().actOn() == Basis.REPORTED);
  }

  /** With one of ten dead, the median may be the fourth or the fifth of the other nine. */
  @Test
  void aQuantileIsNotProbedAtEveryBeatForTheRankThatADeadServerMoves() {
    deleteQueries();
    List<SourceHost> steady =
        IntStream.range(0, 10)
            .mapToObj(i -> scene.startRun("q" + i, "a", 1, 100.0 + 50 * i))
            .toList();
    scene.run(4 * BEAT_US);
    scene.put("median", "quantile(0.5, load{run=\"r1\"}) within 30");
    scene.run(6 * BEAT_US);
    steady.get(9).kill();
    scene.run(8 * BEAT_US);
    List<Probe> probes = recordProbes();

    assertThat(answersTo("median", scene.run(3 * BEAT_US))).isNotEmpty();
    assertThat(probes.stream().mapToInt(probe -> probe.sources().cardinality()))
        .allMatch(sources -> sources <= 2);
  }

  private void deleteQueries() {
    List.of("all", "a", "b", "c", "d").forEach(id -> scene.submit(new Command.DeleteQuery(id)));
  }

  private List<Probe> recordProbes() {
    List<Probe> probes = new ArrayList<>();
    scene
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, MessageCodec.Message message) {
                if (message instanceof Probe probe) {
                  probes.add(probe);
                }
              }
            });
    return probes;
  }

  private static List<Answer> answersTo(String query, List<Told> told) {
    return told.stream().map(Told::answer).filter(answer -> answer.query().equals(query)).toList();
  }
}
