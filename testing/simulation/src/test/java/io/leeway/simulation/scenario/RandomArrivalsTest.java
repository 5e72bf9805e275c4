package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.answer.Answer;
import io.leeway.model.roster.Member;
import io.leeway.protocol.join.StatedMetrics;
import io.leeway.protocol.join.Verdict;
import io.leeway.simulation.world.Conditions;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Servers enrol, are refused, share ids or run unheard. Sums are judged by the test's own ledger of
 * what runs, and by nothing that the cluster says of its members.
 */
class RandomArrivalsTest {
  private enum Arrival {
    ENROLS,
    IS_REFUSED,
    CLAIMS_AN_ID,
    RUNS_UNHEARD
  }

  private final ScenarioCluster scene = new ScenarioCluster();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void noSumLeavesOutAServerThatRuns(int seed) {
    // The cluster's own truth knows of no keyless claimant, so no query may select it beside b1.
    List.of("all", "b").forEach(query -> scene.put(query, "max(load{site='a'}) within 1"));
    SplittableRandom random = new SplittableRandom(seed);
    for (int pool = 0; pool < 6; pool++) {
      scene.startRun("first" + pool, "a", pool, 100);
      scene.put("pool", "sum(load{run='r%d'}) within 1".formatted(pool));
      scene.run(5 * BEAT_US);
      scene.runPastBeat(random.nextLong(BEAT_US - 200_000));

      double sum = 100 + arrive(Arrival.values()[random.nextInt(Arrival.values().length)], pool);
      long arrivedUs = scene.nowUs();
      scene.runPastBeat(0);
      Runnable mend = scene.impairUplink("b", Conditions.delayed(random.nextLong(900_000), 0));

      assertThat(answersTo("pool", scene.run(BEAT_US)))
          .filteredOn(answer -> answer.timestampUs() > arrivedUs)
          .isNotEmpty()
          .extracting(Answer::range)
          .allMatch(
              range -> range != null && range.lo() <= sum && sum <= range.hi(), "holds " + sum);
      mend.run();
    }
  }

  /** Starts a server at site b, and returns what it adds to its pool. */
  private double arrive(Arrival how, int pool) {
    String id = "new" + pool;
    SortedMap<String, String> labels = new TreeMap<>(Map.of("site", "b", "run", "r" + pool));
    switch (how) {
      case ENROLS -> scene.startRun(id, "b", pool, 700);
      case IS_REFUSED -> askForAKey(id, labels, Verdict.TOKEN_EXPIRED);
      case CLAIMS_AN_ID -> askForAKey("b1", labels, Verdict.ID_IN_USE);
      case RUNS_UNHEARD -> {
        scene.submit(new FleetChange.Expect(List.of(Member.unheard(id, labels))));
        scene.run(3 * BEAT_US);
      }
    }
    int series = how == Arrival.RUNS_UNHEARD ? 3 : 1;
    return series * 700.0;
  }

  private void askForAKey(String id, SortedMap<String, String> labels, Verdict verdict) {
    var metrics = new StatedMetrics(List.of("load"), false);
    Runnable ask =
        () ->
            scene
                .world
                .relaysOf("b")
                .forEach(host -> host.relay().onKeyRequest(id, labels, metrics, verdict));
    ask.run();
    scene.world.timeline().every(BEAT_US / 4, ask);
  }
}
