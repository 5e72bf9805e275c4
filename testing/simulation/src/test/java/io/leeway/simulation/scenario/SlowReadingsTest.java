package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.instrument.Buckets;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.world.SourceHost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Queries of rates, over a fleet whose pages each take 20 ms to read. */
class SlowReadingsTest {
  private static final List<String> EDGES = List.of("0.05", "0.1", "0.25", "0.5", "1", "5", "+Inf");
  private static final int[] UP_TO_EDGE = {400, 800, 960, 986, 998, 1000, 1000};

  private final ExporterFleet fleet = new ExporterFleet(2);
  private final List<SourceHost> servers =
      IntStream.range(0, 9).mapToObj(i -> fleet.addServer("s" + i, "z" + i % 3)).toList();
  private final long[] failed = new long[servers.size()];
  private final long[] served = new long[servers.size()];
  private final Random random = new Random(1);

  @BeforeEach
  void readSlowly() {
    fleet.readUs = 20_000;
  }

  /** Each condition holds just while every call fails, or just while some call does not. */
  @ParameterizedTest
  @CsvSource({
    "FAILED / ALL == 1, true",
    "FAILED / ALL >= 1, true",
    "FAILED / ALL < 1, false",
    "100 * FAILED / (ALL > 0) >= 100, true",
    "1 <= FAILED / (FAILED + SERVED), true",
    "(ALL - SERVED) / ALL >= 1, true",
    "ALL - FAILED > 0, false",
    "(ALL - FAILED) / ALL > 0, false",
    "ALL == FAILED, true",
    "(ALL > bool FAILED) > 0, false"
  })
  void anAlertOnTheEndOfARatiosRangeIsDecided(String condition, boolean firesInAnOutage) {
    fleet.put("fleet", spelt(condition, "sum"));
    fleet.put("sites", spelt(condition, "sum by (site)"));
    fleet.put("paths", spelt(condition, "sum by (path)"));
    fleet.put("each", spelt(condition, "sum by (instance)"));

    for (boolean isOutage : List.of(true, false, true)) {
      serve(isOutage ? 0 : 10);
      for (String query : List.of("fleet", "sites", "paths", "each")) {
        assertThat(fleet.latest(query).result().alert())
            .as(query)
            .isEqualTo(isOutage == firesInAnOutage ? AlertState.FIRING : AlertState.CLEAR);
      }
    }
  }

  @Test
  void aDeadServerLeavesATieOpenUnlessItIsTolerated() {
    fleet.put("strict", spelt("FAILED / ALL >= 1", "sum"));
    fleet.put("tolerant", spelt("FAILED / ALL >= 1 tolerate 1 missing", "sum"));
    servers.get(0).kill();
    serve(0);

    assertThat(fleet.latest("strict").result().alert()).isEqualTo(AlertState.UNKNOWN);
    assertThat(fleet.latest("tolerant").result().alert()).isEqualTo(AlertState.FIRING);
  }

  @Test
  void aComparisonOfTwoSitesDoesNotMissTheServersOfAThird() {
    fleet.put("q", "sum(rate(calls{site=\"z1\"}[10s])) > sum(rate(calls{site=\"z2\"}[10s]))");
    servers.get(0).kill();
    serve(10);

    assertThat(fleet.latest("q").status()).isEqualTo(Status.BOUNDED);
  }

  @ParameterizedTest
  @CsvSource({"0.1, 0.0125", "0.5, 0.0625", "0.99, 0.6666666666667", "0.999, 3", "1, 5"})
  void aClassicQuantileIsBounded(double q, double truth) {
    fleet.put("q", "histogram_quantile(" + q + ", sum by (le) (rate(w_bucket[10s]))) within 5%");
    for (int beat = 0; beat < 40; beat++) {
      for (int i = 0; i < servers.size(); i++) {
        served[i] += 1 + random.nextInt(5);
        Scrape.Builder page = new Scrape.Builder(metric -> true);
        for (int edge = 0; edge < EDGES.size(); edge++) {
          double count = (double) served[i] * UP_TO_EDGE[edge];
          page.add("w_bucket", Labels.of("le", EDGES.get(edge), "path", "a"), count);
          page.add("w_bucket", Labels.of("le", EDGES.get(edge), "path", "b"), 3 * count);
        }
        fleet.show(servers.get(i), page.build());
      }
      Answer answer = fleet.answers("q", 1).get(0);
      if (beat >= 10) {
        assertThat(answer.status()).isEqualTo(Status.BOUNDED);
        Range range = requireNonNull(answer.range());
        assertThat(truth).isBetween(range.lo() - 1e-9, range.hi() + 1e-9);
      }
    }
  }

  @Test
  void soIsAnExponentialOne() {
    fleet.put("q", "histogram_quantile(0.99, sum(rate(w[10s]))) within 1%");
    for (int beat = 0; beat < 15; beat++) {
      Map<String, Double> counts = new HashMap<>();
      for (int bucket = 0; bucket <= 10; bucket++) {
        counts.put(Buckets.positive(Buckets.SCALE, bucket), beat * (bucket == 0 ? 960.0 : 4.0));
      }
      servers.forEach(server -> fleet.show(server, "w", "bucket", counts));
      fleet.runBeats(1);
    }

    assertThat(fleet.latest("q").status()).isEqualTo(Status.BOUNDED);
    Range range = requireNonNull(fleet.latest("q").range());
    assertThat(Math.pow(2, 8.5 / 8)).isBetween(range.lo(), range.hi());
  }

  private static String spelt(String condition, String sum) {
    return condition
        .replace("FAILED", sum + "(rate(calls{code=\"500\"}[10s]))")
        .replace("SERVED", sum + "(rate(calls{code=\"200\"}[10s]))")
        .replace("ALL", sum + "(rate(calls[10s]))");
  }

  /** Lets a window fill, in which some calls fail and so many succeed at each beat. */
  private void serve(int successes) {
    for (int beat = 0; beat < 10; beat++) {
      for (int i = 0; i < servers.size(); i++) {
        failed[i] += 1 + random.nextInt(100);
        served[i] += successes;
        fleet.show(
            servers.get(i),
            new Scrape.Builder(metric -> true)
                .add("calls", Labels.of("code", "500", "path", "a"), (double) failed[i])
                .add("calls", Labels.of("code", "200", "path", "a"), (double) served[i])
                .build());
      }
      fleet.runBeats(1);
    }
  }
}
