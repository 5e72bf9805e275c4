package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.query.Query;
import io.leeway.model.query.RecordedRules;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.SourceHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Tells random stories of edits, rollbacks, crashes and lost disks, while the traffic swings
 * tenfold and servers come, go and stay dead. Every server fails the same share of its requests at
 * all times, so that is the true share of any servers over any instants. More seeds are run with
 * {@code -Dseeds=500}.
 */
class WindowStoriesTest {
  private static final double SHARE = 0.02;
  private static final int BEATS_OF_A_MINUTE = 34;
  private static final String CLAUSES = " tolerate 2 missing allow partial windows";
  private static final List<String> BAD = List.of("k=\"bad\"", "k!=\"good\"", "k=~\"bad|x\"");
  private static final List<String> GOOD = List.of("k=\"good\"", "k!=\"bad\"", "k=~\"good|x\"");

  private final ExporterFleet fleet = new ExporterFleet(3);
  private final List<CoordinatorHost> hosts = List.copyOf(fleet.world.coordinators());
  private final RecordedRules rules = new RecordedRules(name -> false, name -> false);

  /** How many requests each living server has had. */
  private final Map<SourceHost, Double> served = new LinkedHashMap<>();

  private final List<String> dead = new ArrayList<>();
  private final List<CoordinatorHost> down = new ArrayList<>();
  private int added;
  private double traffic = 100;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSteadyShareIsInEveryUsableAnswerAndNoEditLosesAPeak(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int server = 0; server < 6; server++) {
      addServer();
    }
    traffic = 5_000;
    putPeak(random);
    run(2 * BEATS_OF_A_MINUTE);
    traffic = 100;
    putShares(random);
    for (int turn = 0; turn < 20; turn++) {
      traffic = random.nextBoolean() ? 100 : 1_000;
      run(random.nextInt(1, BEATS_OF_A_MINUTE));
      switch (random.nextInt(6)) {
        case 0, 1 -> putShares(random);
        case 2 -> putPeak(random);
        case 3 -> restartACoordinator(random);
        case 4 -> replaceAServer(random);
        default -> run(BEATS_OF_A_MINUTE);
      }
    }
    run(4 * BEATS_OF_A_MINUTE);

    assertThat(fleet.latest("peak").result().alert()).isEqualTo(AlertState.FIRING);
    assertThat(fleet.latest("over").result().alert()).isEqualTo(AlertState.FIRING);
    run(16 * BEATS_OF_A_MINUTE);
    assertThat(fleet.latest("under").result().alert())
        .as("%s", fleet.latest("under"))
        .isEqualTo(AlertState.CLEAR);
  }

  private void putShares(SplittableRandom random) {
    String all = " / sum(rate(requests[16m]))";
    String bad = "sum(rate(requests{" + BAD.get(random.nextInt(3)) + "}[16m]))" + all;
    String notGood = "1 - sum(rate(requests{" + GOOD.get(random.nextInt(3)) + "}[16m]))" + all;
    put("share", writtenOut(random.nextBoolean() ? bad : notGood) + " within 10%");
    put("over", writtenOut(bad + " > " + 0.5 * SHARE));
    put("under", writtenOut(notGood + " > " + 1.5 * SHARE));
  }

  private void putPeak(SplittableRandom random) {
    String window = "[%dh:%ds]".formatted(1 + random.nextInt(48), 5 * (1 + random.nextInt(4)));
    put("peak", "max_over_time(max(rate(requests[10s]))" + window + " as \"peak\") > 2000");
  }

  private void put(String id, String query) {
    assertThat(fleet.submit(new Command.PutQuery(id, Query.parse(query + CLAUSES)))).isTrue();
    run(1);
  }

  private String writtenOut(String rule) {
    return rules
        .writtenOut(rule, new TreeMap<>(), Duration.ofMinutes(1), /* rewritesRates= */ true)
        .toString();
  }

  private void restartACoordinator(SplittableRandom random) {
    CoordinatorHost host = hosts.get(random.nextInt(hosts.size()));
    host.kill();
    down.add(host);
    if (random.nextBoolean()) {
      host.disk().erase();
    }
    run(random.nextInt(1, 2 * BEATS_OF_A_MINUTE));
    host.start();
    run(10);
    down.clear();
  }

  /** The last to have died stays missing. */
  private void replaceAServer(SplittableRandom random) {
    if (!dead.isEmpty()) {
      fleet.submit(new Command.Retire(List.of(dead.remove(0))));
    }
    SourceHost server = List.copyOf(served.keySet()).get(random.nextInt(served.size()));
    served.remove(server);
    server.kill();
    dead.add(server.config().id());
    addServer();
  }

  private void addServer() {
    served.put(fleet.addServer("s" + added++, "ams"), 0.0);
  }

  private void run(int beats) {
    for (int beat = 0; beat < beats; beat++) {
      served.replaceAll((server, count) -> count + traffic);
      served.forEach(
          (server, count) ->
              fleet.show(
                  server,
                  "requests",
                  "k",
                  Map.of("good", (1 - SHARE) * count, "bad", SHARE * count)));
      fleet.runBeats(1);
      hosts.stream().filter(host -> !down.contains(host)).forEach(this::check);
    }
  }

  private void check(CoordinatorHost host) {
    if (!host.coordinatorApi().catalog().queries().containsKey("under")) {
      return;
    }
    Result share = fleet.latestAt(host, "share").result();
    if (share.actOn() != null) {
      Range range = requireNonNull(share.actOn() == Basis.ALL ? share.range() : share.reported());
      assertThat(SHARE).as("%s", share).isBetween(range.lo() - 1e-9, range.hi() + 1e-9);
    }
    assertThat(fleet.latestAt(host, "over").result().alert()).isNotEqualTo(AlertState.CLEAR);
    assertThat(fleet.latestAt(host, "under").result().alert()).isNotEqualTo(AlertState.FIRING);
    assertThat(fleet.latestAt(host, "peak").result().alert()).isNotEqualTo(AlertState.CLEAR);
  }
}
