package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.instrument.Buckets;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Quantiles of histograms whose rank falls on or beside an unusual bucket. */
class HistogramEdgesTest {
  private static final String NEGATIVE = Buckets.negative(Buckets.SCALE, 0);
  private static final String ZERO = Buckets.zero(0);
  private static final String POSITIVE = Buckets.positive(Buckets.SCALE, 0);
  private static final List<String> AROUND_ZERO =
      List.of(
          Buckets.negative(Buckets.SCALE, 9),
          Buckets.negative(Buckets.SCALE, 1),
          NEGATIVE,
          ZERO,
          POSITIVE,
          Buckets.positive(Buckets.SCALE, 1),
          Buckets.positive(Buckets.SCALE, 9));

  private final ExporterFleet fleet = new ExporterFleet(3);
  private final SourceHost server = fleet.addServer("a1", "a");

  @Test
  void aQuantileThatUnlikeBucketsLeaveOpenIsTooWideAndNotTooLarge() {
    fleet.show(server, "waits", "le", Map.of("0.1", 10.0, "+Inf", 100.0));
    fleet.show(fleet.addServer("b1", "b"), "waits", "le", Map.of("0.5", 90.0, "+Inf", 100.0));
    fleet.put("slow", "histogram_quantile(0.6, sum by (le) (waits)) within 1%");
    fleet.runBeats(3);

    assertThat(fleet.answers("slow", 3))
        .allMatch(answer -> requireNonNull(answer.range()).isOpen())
        .extracting(Answer::reason)
        .containsOnly(Reason.TOO_WIDE);
  }

  @Test
  void soIsOneWhoseUnlikeBucketsAreInOneZone() {
    fleet.show(server, "waits", "le", Map.of("0.1", 10.0, "1", 20.0, "+Inf", 30.0));
    fleet.show(
        fleet.addServer("a2", "a"), "waits", "le", Map.of("0.25", 10.0, "2", 20.0, "+Inf", 30.0));
    fleet.put("slow", "histogram_quantile(0.5, sum by (le) (waits)) within 1%");
    fleet.runBeats(3);

    assertThat(fleet.answers("slow", 3)).extracting(Answer::reason).containsOnly(Reason.TOO_WIDE);
  }

  /** The other route is on the same server, on another of its zone, or in another zone. */
  @ParameterizedTest
  @CsvSource({
    "a1, a, 0.95, 0", "a2, a, 0.95, 0", "b1, b, 0.95, 0",
    "a1, a, 0.95, 1", "a2, a, 0.95, 1", "b1, b, 0.95, 1",
    "a1, a, 0.25, 0", "a2, a, 0.25, 0", "b1, b, 0.25, 0",
    "a1, a, 0.25, 1", "a2, a, 0.25, 1", "b1, b, 0.25, 1"
  })
  void aQuietRouteThatLacksItsLowerBucketsSpoilsNoQuantile(
      String id, String zone, double q, int slowPerBeat) {
    SourceHost other = id.equals("a1") ? server : fleet.addServer(id, zone);
    fleet.put("q", "histogram_quantile(" + q + ", sum by (le) (rate(waits[10s]))) within 5%");
    Map<String, Integer> shares =
        Map.of("25", 10, "50", 30, "100", 60, "250", 80, "500", 98, "30000", 100, "+Inf", 100);

    for (int beat = 0; beat < 30; beat++) {
      double requests = 100.0 * beat;
      double slow = 1 + slowPerBeat * beat;
      Map<Labels, Double> busy = new HashMap<>();
      shares.forEach(
          (le, share) -> busy.put(Labels.of("route", "shop", "le", le), requests * share));
      Map<Labels, Double> quiet = other.equals(server) ? busy : new HashMap<>();
      quiet.put(Labels.of("route", "export", "le", "30000"), slow);
      quiet.put(Labels.of("route", "export", "le", "+Inf"), slow);
      show(server, busy);
      show(other, quiet);
      fleet.runBeats(1);
      // Prometheus counts the slow requests in no lower bucket, and they may have been in any.
      for (int below = 0; beat >= 15 && below <= slowPerBeat; below++) {
        double rank = q * (10_000 + slowPerBeat) - below;
        double truth =
            q > 0.5 ? 250 + 250 * (rank - 8_000) / 1_800 : 25 + 25 * (rank - 1_000) / 2_000;
        Range range = requireNonNull(fleet.latest("q").range());
        assertThat(fleet.latest("q").status()).isEqualTo(Status.BOUNDED);
        assertThat(truth).isBetween(range.lo() - 1e-9, range.hi() + 1e-9);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"a2, a", "b1, b"})
  void aBusyRouteThatLacksItsLowerBucketsMayHaveHadItsRequestsInAny(String id, String zone) {
    fleet.show(server, "waits", "le", Map.of("1", 10.0, "2", 20.0, "4", 100.0, "+Inf", 100.0));
    fleet.show(fleet.addServer(id, zone), "waits", "le", Map.of("4", 100.0, "+Inf", 100.0));
    fleet.put("q", "histogram_quantile(0.5, sum by (le) (waits)) within 1%");
    fleet.runBeats(5);

    Range range = requireNonNull(fleet.latest("q").range());
    assertThat(range.lo()).isBetween(0.0, 100.0 / 110);
    assertThat(range.hi()).isBetween(2 + 2 * 80.0 / 180, 4.0);
  }

  @Test
  void aMedianThatJumpsOverTheBucketOfZerosIsTrueAtOnce() {
    fleet.show(server, "offset", "bucket", Map.of(NEGATIVE, 1000.0, ZERO, 10.0, POSITIVE, 10.0));
    fleet.show(fleet.addServer("b1", "b"), "offset", "bucket", Map.of(ZERO, 100.0, POSITIVE, 1.0));
    fleet.put("median", "histogram_quantile(0.5, sum(offset)) within 1%");
    fleet.runBeats(10);

    fleet.show(server, "offset", "bucket", Map.of(NEGATIVE, 10.0, ZERO, 10.0, POSITIVE, 1000.0));

    // There are 1,121 observations, of which the highest 1,001 are in the positive bucket.
    double median = Math.pow(2, (1121 / 2.0 - 120) / 1001 / 8);
    assertThat(fleet.answers("median", 8)).allSatisfy(answer -> assertBounded(answer, median));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aQuantileOfExponentialHistogramsIsTrueWhereverItJumpsAroundZero(long seed) {
    Random random = new Random(seed);
    List<SourceHost> servers =
        List.of(server, fleet.addServer("b1", "b"), fleet.addServer("c1", "c"));
    double q = List.of(0.1, 0.5, 0.9).get(random.nextInt(3));
    fleet.put("q", "histogram_quantile(" + q + ", sum(offset)) within 1% or 0.001");

    for (int jump = 0; jump < 12; jump++) {
      double[] totals = new double[AROUND_ZERO.size()];
      for (SourceHost one : servers) {
        Map<String, Double> counts = new HashMap<>();
        for (int bucket = 0; bucket < totals.length; bucket++) {
          if (AROUND_ZERO.get(bucket).equals(ZERO) || random.nextInt(3) > 0) {
            double count = Math.pow(1000, random.nextDouble());
            counts.put(AROUND_ZERO.get(bucket), count);
            totals[bucket] += count;
          }
        }
        fleet.show(one, "offset", "bucket", counts);
      }
      double truth = quantileOf(q, totals);
      for (Answer answer : fleet.answers("q", 3)) {
        Range range = answer.range() == null ? Range.ALL : answer.range();
        assertThat(truth).isBetween(range.lo() - 1e-9, range.hi() + 1e-9);
      }
      assertThat(fleet.latest("q").status()).isEqualTo(Status.BOUNDED);
    }
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("histogram.seeds", 10));
  }

  /** Interpolates exponentially between the edges of the bucket, as Prometheus does. */
  private static double quantileOf(double q, double[] counts) {
    double rank = q * Arrays.stream(counts).sum();
    int bucket = 0;
    while (rank > counts[bucket]) {
      rank -= counts[bucket++];
    }
    String[] edges = AROUND_ZERO.get(bucket).split(",", -1);
    double lo = Double.parseDouble(edges[0]);
    double hi = Double.parseDouble(edges[1]);
    return lo == hi ? lo : lo * Math.pow(hi / lo, rank / counts[bucket]);
  }

  @Test
  void theGreatestObservationIsBoundedThoughTheTopBucketsAreEmpty() {
    fleet.put("max", "histogram_quantile(1, sum by (le) (rate(waits[10s]))) within 5%");

    for (int beat = 0; beat < 20; beat++) {
      double all = 101.0 * beat;
      fleet.show(
          server, "waits", "le", Map.of("0.1", 50.0 * beat, "0.5", all, "5", all, "+Inf", all));
      fleet.runBeats(1);
    }

    assertBounded(fleet.latest("max"), 0.5);
  }

  @Test
  void theGreatestOfExponentialHistogramsIsBoundedBeforeAndAfterOneSlowRequest() {
    SourceHost other = fleet.addServer("b1", "b");
    String slow = Buckets.positive(Buckets.SCALE, 23);
    fleet.put("max", "histogram_quantile(1, sum(rate(waits[10s]))) within 1%");

    for (int beat = 0; beat < 45; beat++) {
      fleet.show(server, "waits", "bucket", Map.of(POSITIVE, 101.0 * beat));
      Map<String, Double> counts =
          Map.of(Buckets.positive(Buckets.SCALE, 7), 1e9 * beat, slow, beat < 25 ? 3.0 : 4.0);
      fleet.show(other, "waits", "bucket", counts);
      fleet.runBeats(1);
      // The slow request is in the window for five or six beats.
      if (beat >= 15 && beat != 30) {
        assertBounded(fleet.latest("max"), beat >= 25 && beat < 30 ? 8 : 2);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theGreatestOfNoisyRatesIsBoundedAsSlowRequestsComeAndGo(long seed) {
    Random random = new Random(seed);
    fleet.put("max", "histogram_quantile(1, sum(rate(waits[9s]))) within 10%");
    double[] counts = new double[12];
    List<Integer> slowest = new ArrayList<>();

    for (int beat = 0; beat < 100; beat++) {
      int slow = random.nextInt(4) == 0 ? random.nextInt(counts.length) : 0;
      slowest.add(slow);
      counts[slow]++;
      counts[0] += random.nextInt(50);
      Map<String, Double> page = new HashMap<>();
      for (int bucket = 0; bucket < counts.length; bucket++) {
        page.put(Buckets.positive(Buckets.SCALE, bucket), counts[bucket]);
      }
      fleet.show(server, "waits", "bucket", page);
      fleet.runBeats(1);
      if (beat >= 15) {
        int top = Collections.max(slowest.subList(beat - 4, beat + 1));
        String span = Buckets.positive(Buckets.SCALE, top);
        assertBounded(fleet.latest("max"), Double.parseDouble(span.split(",", -1)[1]));
      }
    }
  }

  private void show(SourceHost host, Map<Labels, Double> buckets) {
    Scrape.Builder page = new Scrape.Builder(name -> true);
    buckets.forEach((labels, count) -> page.add("waits", labels, count));
    fleet.show(host, page.build());
  }

  private static void assertBounded(Answer answer, double truth) {
    assertThat(answer.status()).isEqualTo(Status.BOUNDED);
    Range range = requireNonNull(answer.range());
    assertThat(truth).isBetween(range.lo(), range.hi());
  }
}
