package io.leeway.bench.role;

import io.leeway.bench.fleet.Timeline;
import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import io.leeway.client.Metric;
import io.leeway.workload.Workload;
import java.io.IOException;

/** What must be done to a new cluster before the first query is put. */
public final class Setup {
  /** An enrolment counts from a beat up to 2.3 s after it is saved. */
  private static final long TAKE_EFFECT_US = 3_000_000;

  private static final long POLL_US = 250_000;

  private Setup() {}

  /** Declares the metrics, and waits until every source is a member of the fleet. */
  public static void prepare(LeewayClient cluster, Workload workload, long deadlineUs)
      throws IOException, InterruptedException {
    String obstacle = "no time was left";
    boolean declared = false;
    while (Timeline.nowUs() < deadlineUs) {
      try {
        if (!declared) {
          declareMetrics(cluster, workload);
          declared = true;
        }
        int enrolled = cluster.status().sources();
        if (enrolled >= workload.fleet().size()) {
          Timeline.sleepUntil(Timeline.nowUs() + TAKE_EFFECT_US);
          return;
        }
        obstacle = "only %d of %d sources enrolled".formatted(enrolled, workload.fleet().size());
      } catch (LeewayException e) {
        if (e.kind() != LeewayException.Kind.UNAVAILABLE) {
          throw e;
        }
        obstacle = String.valueOf(e.getMessage());
      }
      Timeline.sleepUntil(Timeline.nowUs() + POLL_US);
    }
    throw new IOException("the cluster was not ready for queries: " + obstacle);
  }

  private static void declareMetrics(LeewayClient cluster, Workload workload) {
    workload
        .outline()
        .metrics()
        .forEach(
            m -> cluster.putMetric(new Metric(m.name(), "", m.min(), m.max(), m.resolution())));
  }
}
