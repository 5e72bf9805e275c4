package io.leeway.bench.role;

import io.leeway.bench.fleet.Timeline;
import io.leeway.client.ClusterStatus;
import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import io.leeway.client.Metric;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.workload.Workload;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;

/** What must be done to a new cluster before the first query is put. Each step blocks. */
public record Setup(LeewayClient client, Workload workload, long deadlineUs) {
  /**
   * An enrolment counts from the first beat after the roster's notice. After that long, and a
   * little for the clocks, no beat is left at which a new query could be answered without it.
   */
  private static final long NOTICE_US = CatalogTimes.ROSTER_NOTICE_US + 50_000;

  private static final long POLL_US = 100_000;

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

  /** Returns when a query that is put will count every source. */
  public void awaitFleet() throws IOException, InterruptedException {
    int size = workload.fleet().size();
    persist(
        () -> {
          ClusterStatus status = client.status();
          int enrolled = status.sources() + status.joiningSources();
          return enrolled >= size
              ? Optional.empty()
              : Optional.of("only %d of %d sources enrolled".formatted(enrolled, size));
        });
    Timeline.sleepUntil(Timeline.nowUs() + NOTICE_US);
  }

  /** Repeats an attempt for as long as it names an obstacle, or finds no coordinator. */
  private void persist(Supplier<Optional<String>> attempt)
      throws IOException, InterruptedException {
    Optional<String> obstacle = Optional.of("no time was left");
    while (Timeline.nowUs() < deadlineUs) {
      try {
        obstacle = attempt.get();
      } catch (LeewayException e) {
        if (e.kind() != LeewayException.Kind.UNAVAILABLE) {
          throw e;
        }
        obstacle = Optional.of(String.valueOf(e.getMessage()));
      }
      if (obstacle.isEmpty()) {
        return;
      }
      Timeline.sleepUntil(Timeline.nowUs() + POLL_US);
    }
    throw new IOException("the cluster was not ready for queries: " + obstacle.get());
  }
}
