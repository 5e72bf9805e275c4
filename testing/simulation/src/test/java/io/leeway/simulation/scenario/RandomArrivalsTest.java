package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.answer.Answer;
import io.leeway.model.roster.Member;
import io.leeway.protocol.join.Credential;
import io.leeway.protocol.join.JoinExchange;
import io.leeway.protocol.join.JoinExchange.Outcome;
import io.leeway.protocol.join.JoinServer;
import io.leeway.protocol.join.JoinToken;
import io.leeway.protocol.join.SourceStatus;
import io.leeway.protocol.join.StatedMetrics;
import io.leeway.protocol.join.Verdict;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.relay.Relay;
import io.leeway.simulation.world.Conditions;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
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

  private static final KeyRing ZONE_KEYS = KeyRing.random();
  private static final Credential VALID = tokenUntil(ZONE_KEYS.inUse().expiresAt());
  private static final Credential EXPIRED = tokenUntil(Instant.parse("2000-01-01T00:00:00Z"));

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
      case ENROLS -> {
        assertThat(askForAKey(id, labels, VALID)).anyMatch(outcome -> outcome.keys() != null);
        scene.startRun(id, "b", pool, 700);
      }
      case IS_REFUSED -> keepAsking(id, labels, EXPIRED, Verdict.TOKEN_EXPIRED);
      case CLAIMS_AN_ID -> keepAsking("b1", labels, VALID, Verdict.ID_IN_USE);
      case RUNS_UNHEARD -> {
        scene.submit(new FleetChange.Expect(List.of(Member.unheard(id, labels))));
        scene.run(3 * BEAT_US);
      }
    }
    int series = how == Arrival.RUNS_UNHEARD ? 3 : 1;
    return series * 700.0;
  }

  private void keepAsking(
      String id, SortedMap<String, String> labels, Credential token, Verdict refusal) {
    assertThat(askForAKey(id, labels, token)).contains(Outcome.of(refusal));
    scene.world.timeline().every(BEAT_US / 4, () -> askForAKey(id, labels, token));
  }

  /** Makes an agent's exchange with each relay of site b. */
  private List<Outcome> askForAKey(String id, SortedMap<String, String> labels, Credential token) {
    var metrics = new StatedMetrics(List.of("load"), false);
    var exchange = new JoinExchange(id, labels, metrics, token, JoinExchange.Purpose.GET_KEYS);
    List<Outcome> outcomes = new ArrayList<>();
    for (var host : scene.world.relaysOf("b")) {
      new JoinServer(
              () -> ZONE_KEYS,
              new ServedZone(host.relay()),
              host.clock(),
              (to, reply) -> outcomes.add(exchange.read(ByteBuffer.wrap(reply))))
          .receive(host.address(), ByteBuffer.wrap(exchange.request()));
    }
    return outcomes;
  }

  private static Credential tokenUntil(Instant expiry) {
    return Credential.of(JoinToken.issue(ZONE_KEYS, expiry, null));
  }

  /** A zone without pins. */
  private record ServedZone(Relay relay) implements JoinServer.Zone {
    @Override
    public @Nullable SourceStatus statusOf(String source) {
      return relay.statusOf(source);
    }

    @Override
    public Optional<String> refusedLabel(Map<String, String> labels) {
      return Optional.empty();
    }

    @Override
    public void onKeyRequest(
        String source, SortedMap<String, String> labels, StatedMetrics metrics, Verdict verdict) {
      relay.onKeyRequest(source, labels, metrics, verdict);
    }
  }
}
