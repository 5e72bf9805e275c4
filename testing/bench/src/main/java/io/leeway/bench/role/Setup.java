package io.leeway.bench.role;

import io.leeway.bench.fleet.Timeline;
import io.leeway.client.ClusterStatus;
import io.leeway.client.Inventory;
import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import io.leeway.client.Metric;
import io.leeway.client.SourcePage;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.workload.Fleet;
import io.leeway.workload.Server;
import io.leeway.workload.Workload;
import io.leeway.workload.files.Json;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What must be done to a new cluster before the first query is put. Each step blocks. */
public record Setup(LeewayClient client, Workload workload, long deadlineUs) {
  /**
   * An enrolment counts from the first beat after the roster's notice. After that long, and a
   * little for the clocks, no beat is left at which a new query could be answered without it.
   */
  private static final long NOTICE_US = CatalogTimes.ROSTER_NOTICE_US + 50_000;

  private static final long POLL_US = 100_000;

  /** A status lists every zone and relay, so a large fleet's is asked for less often. */
  private static final long POLL_US_PER_SOURCE = 2;

  /** An attempt returns what kept it from succeeding, if anything did. */
  private interface Attempt {
    Optional<String> make() throws IOException;
  }

  /** An entry of an inventory, as Prometheus's service discovery spells it. */
  private record Target(List<String> targets, Map<String, String> labels) {}

  public void declareMetrics() throws IOException, InterruptedException {
    persist(
        () -> {
          for (var metric : workload.gauges()) {
            client.putMetric(
                new Metric(metric.name(), "", metric.min(), metric.max(), metric.resolution()));
          }
          return Optional.empty();
        });
  }

  /**
   * Returns when a query that is put will count or miss every server that never changes. Those that
   * a fault has silenced before they could enrol are not waited for: an inventory makes them
   * missing.
   */
  public void awaitFleet(Timeline timeline) throws IOException, InterruptedException {
    persist(() -> tryToAccountForFleet(timeline));
    Timeline.sleepUntil(Timeline.nowUs() + NOTICE_US);
  }

  private Optional<String> tryToAccountForFleet(Timeline timeline) throws IOException {
    Fleet fleet = workload.fleet();
    ClusterStatus status = client.status();
    int enrolled = status.sources() + status.joiningSources();
    boolean hasChanged = !fleet.changes().isEmpty() && Timeline.nowUs() >= timeline.startUs();
    if (!hasChanged && enrolled >= fleet.originalSize()) {
      return Optional.empty();
    }
    BitSet silenced = silencedNow(timeline);
    int excused = silenced.cardinality() + (hasChanged ? fleet.changes().size() : 0);
    if (enrolled < fleet.originalSize() - excused) {
      return Optional.of(
          "only %d of %d sources enrolled".formatted(enrolled, fleet.originalSize()));
    }
    int[] unknown = unknownAmongTheUnchanging();
    if (!Arrays.stream(unknown).allMatch(silenced::get)) {
      return Optional.of("%d sources did not enrol".formatted(unknown.length));
    }
    expect(Arrays.stream(unknown).mapToObj(fleet::server).toList());
    return Optional.empty();
  }

  private BitSet silencedNow(Timeline timeline) {
    BitSet silenced = new BitSet();
    workload.faults().stream()
        .filter(fault -> fault.kind().silences() && timeline.isDuring(fault))
        .forEach(fault -> silenced.or(workload.fleet().select(fault.sources())));
    return silenced;
  }

  private int[] unknownAmongTheUnchanging() {
    Fleet fleet = workload.fleet();
    Set<String> known =
        client.listSources(new SourcePage.Filter(false, null, fleet.size())).sources().stream()
            .map(SourcePage.Source::id)
            .collect(Collectors.toSet());
    return IntStream.range(0, fleet.size())
        .filter(
            source ->
                fleet.changesOf(source).isEmpty() && !known.contains(fleet.server(source).id()))
        .toArray();
  }

  private void expect(List<Server> servers) throws IOException {
    if (!servers.isEmpty()) {
      String json =
          Json.text(
              servers.stream()
                  .map(server -> new Target(List.of(server.id()), server.labels()))
                  .toList());
      client.fleet().loadInventory(new Inventory(json, null), Inventory.LargeChange.FORCE);
    }
  }

  /** Repeats an attempt for as long as it names an obstacle, or finds no coordinator. */
  private void persist(Attempt attempt) throws IOException, InterruptedException {
    Optional<String> obstacle = Optional.of("no time was left");
    long pollUs = Math.max(POLL_US, POLL_US_PER_SOURCE * workload.fleet().size());
    while (Timeline.nowUs() < deadlineUs) {
      try {
        obstacle = attempt.make();
      } catch (LeewayException e) {
        if (e.kind() != LeewayException.Kind.UNAVAILABLE) {
          throw e;
        }
        obstacle = Optional.of(String.valueOf(e.getMessage()));
      }
      if (obstacle.isEmpty()) {
        return;
      }
      Timeline.sleepUntil(Timeline.nowUs() + pollUs);
    }
    throw new IOException("the cluster was not ready for queries: " + obstacle.get());
  }
}
