package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.instrument.Buckets;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Healthy fleets that have more keys than one summary can list. */
class ManyKeysTest {
  private static final List<String> EDGES =
      List.of(
          "0.005", "0.01", "0.025", "0.05", "0.1", "0.25", "0.5", "1", "2.5", "5", "10", "+Inf");

  private final ExporterFleet fleet = new ExporterFleet(3);
  private final Random random = new Random(1);

  @Test
  void aZoneOfSmallCustomersCountsInARankingWhoseLeadersAreElsewhere() {
    for (int server = 0; server < 33; server++) {
      boolean hasLeaders = server >= 30;
      Map<String, Double> bytes = new LinkedHashMap<>();
      for (int customer = 0; customer < 400; customer++) {
        double value = hasLeaders && customer < 5 ? 1e5 * (5 * server + customer) : 1.0 + customer;
        bytes.put("customer-" + server + "-" + customer, value);
      }
      fleet.show(fleet.addServer("s" + server, hasLeaders ? "b" : "a"), "bytes", "customer", bytes);
    }
    fleet.put("top", "topk(3, sum by (customer) (bytes)) within 2%");
    fleet.runBeats(3);

    assertThat(fleet.answers("top", 6)).allSatisfy(answer -> assertBounded(answer, 1e5 * 162));
  }

  @Test
  void anAlertOnEachSeriesFiresWhenThousandsAreAtFault() {
    for (int server = 0; server < 80; server++) {
      Map<String, Double> used = new LinkedHashMap<>();
      for (int volume = 0; volume < 50; volume++) {
        double value = server == 0 ? 91 : random.nextDouble(92, 100);
        used.put("/var/lib/kubelet/pods/volume-" + volume, value);
      }
      fleet.show(fleet.addServer("cache-" + server, "a"), "used_percent", "mountpoint", used);
    }
    fleet.put("full", "used_percent > 90");
    fleet.runBeats(3);

    assertThat(fleet.answers("full", 6))
        .allMatch(answer -> answer.result().alert() == AlertState.FIRING);
  }

  @ParameterizedTest
  @CsvSource({"1, 400", "60, 50"})
  void anAlertOnEachSeriesOutlastsItsForWhenTheWorstChangeAtEveryBeat(int servers, int cores) {
    List<SourceHost> hosts = new ArrayList<>();
    for (int server = 0; server < servers; server++) {
      hosts.add(fleet.addServer("cache-" + server, server % 6 == 0 ? "a" : "b"));
    }
    fleet.put("busy", "cpu > 90 for 20s");

    for (int beat = 0; beat < 18; beat++) {
      for (SourceHost host : hosts) {
        Map<String, Double> cpu = new LinkedHashMap<>();
        IntStream.range(0, cores).forEach(core -> cpu.put("c" + core, random.nextDouble(95, 100)));
        fleet.show(host, "cpu", "core", cpu);
      }
      fleet.runBeats(1);
    }

    assertThat(fleet.latest("busy").groups())
        .filteredOn(group -> group.result().alert() == AlertState.FIRING)
        .hasSizeGreaterThanOrEqualTo(100);
  }

  @Test
  void anAlertOnEachSeriesOutlastsItsForAlthoughOneWithoutAForHadItsTermFirst() {
    List<SourceHost> hosts = new ArrayList<>();
    for (int server = 0; server < 6; server++) {
      hosts.add(fleet.addServer("cache-" + server, server == 0 ? "a" : "b"));
    }
    fleet.put("low", "free < 10");

    for (int beat = 0; beat < 16; beat++) {
      for (SourceHost host : hosts) {
        Map<String, Double> free = new LinkedHashMap<>();
        IntStream.range(0, 200).forEach(disk -> free.put("d" + disk, random.nextDouble(0, 5)));
        fleet.show(host, "free", "disk", free);
      }
      if (beat == 5) {
        fleet.put("stillLow", "free < 10 for 10s");
      }
      fleet.runBeats(1);
    }

    assertThat(fleet.latest("stillLow").groups())
        .filteredOn(group -> group.result().alert() == AlertState.FIRING)
        .hasSizeGreaterThanOrEqualTo(100);
  }

  @Test
  void aMedianOfValuesThatFillTooManyBinsIsBounded() {
    List<Double> all = new ArrayList<>();
    for (int server = 0; server < 100; server++) {
      Map<String, Double> bytes = new LinkedHashMap<>();
      for (int customer = 0; customer < 200; customer++) {
        bytes.put("c" + customer, Math.exp(10 + 20 * random.nextGaussian()));
      }
      all.addAll(bytes.values());
      // One zone has too many bins by itself, and the others only when they are merged.
      String site = server < 70 ? "large" : "small" + server % 3;
      fleet.show(fleet.addServer("s" + server, site), "bytes", "customer", bytes);
    }
    fleet.put("median", "quantile(0.5, bytes) within 5%");
    fleet.runBeats(3);

    Collections.sort(all);
    double median = all.get(all.size() / 2 - 1);
    assertThat(fleet.answers("median", 6)).allSatisfy(answer -> assertBounded(answer, median));
  }

  @Test
  void theQuantilesOfFourHundredHistogramsAreBounded() {
    for (int server = 0; server < 20; server++) {
      Scrape.Builder page = new Scrape.Builder(name -> true);
      for (int route = server; route < 400; route += 20) {
        for (int edge = 0; edge < EDGES.size(); edge++) {
          Labels labels = Labels.of("le", EDGES.get(edge), "route", "/api/v1/resource-" + route);
          page.add("latency_bucket", labels, 100 + edge);
        }
      }
      SourceHost host = fleet.addServer("s" + server, "site" + server % 4);
      fleet.show(host, page.build());
    }
    fleet.put("p95", "histogram_quantile(0.95, sum by (le, route) (latency_bucket)) within 5%");
    fleet.runBeats(10);

    assertThat(fleet.latest("p95").status()).isEqualTo(Status.BOUNDED);
    assertThat(fleet.latest("p95").groups()).hasSize(400);
  }

  @Test
  void sixHundredHistogramsThatEveryZoneHasAreBoundedAsTheirQuantilesMove() {
    List<SourceHost> hosts = new ArrayList<>();
    for (int server = 0; server < 80; server++) {
      hosts.add(fleet.addServer("s" + server, "site" + server / 20));
    }
    fleet.put("p50", "histogram_quantile(0.5, sum by (le, route) (latency_bucket)) within 5%");

    for (int shift = 0; shift < 2; shift++) {
      for (int server = 0; server < hosts.size(); server++) {
        Scrape.Builder page = new Scrape.Builder(name -> true);
        for (int route = server % 20; route < 600; route += 20) {
          // The median is in this bucket, but in the first zone it is in the one before.
          int busiest = 2 + (route + 3 * shift) % 8 - (server < 20 ? 1 : 0);
          for (int edge = 0; edge < EDGES.size(); edge++) {
            Labels labels = Labels.of("le", EDGES.get(edge), "route", "/api/v1/resource-" + route);
            page.add("latency_bucket", labels, edge + (edge < busiest ? 0 : 100));
          }
        }
        fleet.show(hosts.get(server), page.build());
      }
      fleet.runBeats(3);

      Answer answer = fleet.latest("p50");
      assertThat(answer.status()).isEqualTo(Status.BOUNDED);
      assertThat(answer.groups()).hasSize(600);
      for (Answer.Group group : answer.groups()) {
        int route = Integer.parseInt(requireNonNull(group.labels().get("route")).split("-", -1)[1]);
        int bucket = 2 + (route + 3 * shift) % 8;
        double lo = Double.parseDouble(EDGES.get(bucket - 1));
        double hi = Double.parseDouble(EDGES.get(bucket));
        double median = lo + (hi - lo) * (4 * 111 / 2.0 - 4 * (bucket - 1) - 100) / 304;
        Range range = requireNonNull(group.result().range());
        assertThat(median).isBetween(range.lo() - 1e-12, range.hi() + 1e-12);
      }
    }
  }

  @Test
  void fourHundredHistogramsAreBoundedAlthoughTheirZonesAreFarApart() {
    for (int server = 0; server < 24; server++) {
      int busiest = server < 12 ? 1 : 10;
      Scrape.Builder page = new Scrape.Builder(name -> true);
      for (int route = server % 12; route < 400; route += 12) {
        for (int edge = 0; edge < EDGES.size(); edge++) {
          Labels labels = Labels.of("le", EDGES.get(edge), "route", "/api/v1/resource-" + route);
          page.add("latency_bucket", labels, edge + (edge < busiest ? 0 : 1000));
        }
      }
      fleet.show(fleet.addServer("s" + server, "site" + server / 12), page.build());
    }
    fleet.put("p90", "histogram_quantile(0.9, sum by (le, route) (latency_bucket)) within 5%");
    fleet.runBeats(4);

    assertThat(fleet.latest("p90").status()).isEqualTo(Status.BOUNDED);
  }

  /** Long labels make few histograms as large as 400 to 900 ordinary ones. */
  @ParameterizedTest(name = "{0} histograms, {1} coordinators")
  @CsvSource({"100, 1", "60, 3"})
  void theQuantilesOfZonesThatAreFarApartAreFoundAndFollowed(int routes, int coordinators) {
    ExporterFleet cluster = new ExporterFleet(coordinators);
    int perZone = 30;
    List<SourceHost> hosts =
        IntStream.range(0, 3 * perZone)
            .mapToObj(n -> cluster.addServer("s" + n, "site" + n / perZone))
            .toList();
    cluster.put("p50", "histogram_quantile(0.5, sum by (le, route) (latency_bucket)) within 5%");

    // Each zone has its own busiest bucket, and the median is in that of the heavy zone.
    int[] busiest = {1, 5, 10};
    for (int turn = 0; turn < 2; turn++) {
      if (turn == 1 && coordinators > 1) {
        cluster.world.coordinators().get(1).kill();
        cluster.runBeats(4);
      }
      for (int server = 0; server < hosts.size(); server++) {
        int zone = server / perZone;
        Scrape.Builder page = new Scrape.Builder(name -> true);
        for (int route = server % perZone; route < routes; route += perZone) {
          int weight = (route + turn) % 3 == zone ? 1000 : 100;
          for (int edge = 0; edge < EDGES.size(); edge++) {
            Labels labels =
                Labels.of("le", EDGES.get(edge), "route", "r".repeat(400) + "-" + route);
            page.add("latency_bucket", labels, edge < busiest[zone] ? 0 : weight);
          }
        }
        cluster.show(hosts.get(server), page.build());
      }
      List<Answer> answers = cluster.answers("p50", 14);
      for (Answer answer : answers) {
        for (Answer.Group group : answer.groups()) {
          int route =
              Integer.parseInt(requireNonNull(group.labels().get("route")).split("-", -1)[1]);
          int heavy = (route + turn) % 3;
          double lo = Double.parseDouble(EDGES.get(busiest[heavy] - 1));
          double hi = Double.parseDouble(EDGES.get(busiest[heavy]));
          double median = lo + (hi - lo) * (600 - 100 * heavy) / 1000;
          Range range = requireNonNullElse(group.result().range(), Range.ALL);
          assertThat(median).isBetween(range.lo() - 1e-12, range.hi() + 1e-12);
        }
      }
      assertThat(answers.subList(11, 14)).extracting(Answer::status).containsOnly(Status.BOUNDED);
      assertThat(cluster.latest("p50").groups()).hasSize(routes);
    }
  }

  @Test
  void noisyExponentialHistogramsOfZonesThatAreFarApartStayBounded() {
    ExporterFleet cluster = new ExporterFleet(3);
    List<SourceHost> hosts =
        IntStream.range(0, 45).mapToObj(n -> cluster.addServer("s" + n, "site" + n / 15)).toList();
    cluster.put("p90", "histogram_quantile(0.9, sum by (route) (latency)) within 5%");
    Random random = new Random(1);

    for (int beat = 0; beat < 20; beat++) {
      double[][] counts = new double[45][100];
      for (int server = 0; server < hosts.size(); server++) {
        Scrape.Builder page = new Scrape.Builder(name -> true);
        for (int route = server % 15; route < counts.length; route += 15) {
          int first = 30 * (server / 15);
          for (int bucket = first; bucket < first + 40; bucket++) {
            double count = (route % 3 == server / 15 ? 10_000 : 100) + random.nextInt(50);
            String span = Buckets.positive(Buckets.SCALE, bucket);
            page.add(
                "latency",
                Labels.of("bucket", span, "route", "r".repeat(100) + "-" + route),
                count);
            counts[route][bucket] += count;
          }
        }
        cluster.show(hosts.get(server), page.build());
      }
      Answer answer = cluster.answers("p90", 1).get(0);

      for (Answer.Group group : answer.groups()) {
        int route = Integer.parseInt(requireNonNull(group.labels().get("route")).split("-", -1)[1]);
        Range range = requireNonNullElse(group.result().range(), Range.ALL);
        assertThat(ninthDecileOf(counts[route])).isBetween(range.lo() - 1e-9, range.hi() + 1e-9);
      }
      assertThat(beat < 16 || answer.status() == Status.BOUNDED).isTrue();
    }
  }

  private static double ninthDecileOf(double[] counts) {
    double rank = 0.9 * Arrays.stream(counts).sum();
    int bucket = 0;
    while (rank > counts[bucket]) {
      rank -= counts[bucket++];
    }
    return Math.pow(2, (bucket + rank / counts[bucket]) / 8);
  }

  private static void assertBounded(Answer answer, double truth) {
    assertThat(answer.status()).isEqualTo(Status.BOUNDED);
    Range range = requireNonNull(answer.range());
    assertThat(truth).isBetween(range.lo(), range.hi());
  }
}
