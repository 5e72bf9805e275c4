package io.leeway.bench;

import io.leeway.bench.fleet.Timeline;
import io.leeway.bench.local.LocalCluster;
import io.leeway.client.ClusterStatus;
import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import io.leeway.workload.Fault;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Says every few seconds how far a run has got, and the cluster's own status. */
record Progress(Timeline timeline, List<Fault> faults, LocalCluster cluster, Consumer<String> out) {
  private static final long EVERY_US = 5_000_000;

  /** Blocks until the end of the run. */
  void tell() throws InterruptedException {
    try (LeewayClient client =
        cluster.secrets().client(cluster.urls()).timeout(Duration.ofSeconds(3)).build()) {
      long firstUs =
          Timeline.nowUs() + Math.floorMod(timeline.startUs() - Timeline.nowUs(), EVERY_US);
      for (long atUs = firstUs; atUs < timeline.endUs(); atUs += EVERY_US) {
        Timeline.sleepUntil(atUs);
        out.accept(
            "%4d s of %d  %s%s"
                .formatted(
                    Math.round((atUs - timeline.startUs()) / 1e6),
                    timeline.outline().durationUs() / 1_000_000,
                    state(client),
                    remarks(atUs)));
      }
    }
  }

  private static String state(LeewayClient client) {
    try {
      ClusterStatus status = client.status();
      return "%,d sources (%,d silent), %,d of %,d queries bounded%s"
          .formatted(
              status.sources(),
              status.silentSources(),
              status.answers().bounded(),
              status.queries(),
              loadText(status.load()));
    } catch (LeewayException e) {
      return "no coordinator answers";
    }
  }

  private static String loadText(ClusterStatus.@Nullable Load load) {
    if (load == null) {
      return "";
    }
    ClusterStatus.Shed shed = load.shed();
    return ", %,d shed, %d%% headroom"
        .formatted(
            shed.questions() + shed.unwatched() + shed.watched() + shed.critical(),
            load.headroomPercent());
  }

  private String remarks(long atUs) {
    String phase = atUs < timeline.warmUs() ? ", warming up" : "";
    return phase
        + faults.stream()
            .filter(fault -> !fault.background())
            .filter(fault -> timeline.stepAtUs(fault.step()) <= atUs)
            .filter(fault -> timeline.stepAtUs(fault.endStep()) > atUs - EVERY_US)
            .map(fault -> ", " + fault.kind().text())
            .collect(Collectors.joining());
  }
}
