package io.leeway.bench.local;

import io.leeway.bench.fleet.Timeline;
import io.leeway.client.ClusterStatus;
import io.leeway.client.LeewayClient;
import io.leeway.protocol.time.Timetable;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Restarts every process of a cluster in turn, step for step as docs/operating.md says to. */
public final class RollingRestart {
  private static final long POLL_US = 100_000;
  private static final long RELAY_SETTLING_US = 2 * Timetable.DEFAULT.beatUs();

  private interface Condition {
    boolean holds() throws IOException;
  }

  private final LocalCluster cluster;
  private final Timeline timeline;
  private final Consumer<String> progress;

  public RollingRestart(LocalCluster cluster, Timeline timeline, Consumer<String> progress) {
    this.cluster = cluster;
    this.timeline = timeline;
    this.progress = progress;
  }

  /** Begins after the warm-up, and throws if the run ends first. */
  public void run() throws IOException, InterruptedException {
    Timeline.sleepUntil(timeline.warmUs());
    for (Child member : cluster.catalog) {
      restart(member, LocalCluster.MEMBER_READY);
    }
    try (LeewayClient client = cluster.secrets().client(cluster.urls()).build()) {
      for (Child coordinator : cluster.coordinators) {
        restartDrained(coordinator, client);
      }
    }
    for (Child relays :
        Stream.concat(cluster.relayHosts.stream(), cluster.loneRelays.stream()).toList()) {
      restart(relays, "agents on");
      long settledUs = Timeline.nowUs() + RELAY_SETTLING_US;
      await(relays, () -> Timeline.nowUs() >= settledUs);
    }
    progress.accept("Every process has been restarted");
  }

  private void restartDrained(Child coordinator, LeewayClient client)
      throws IOException, InterruptedException {
    client.drain(coordinator.name());
    awaitStatus(coordinator, client, entry -> entry.zones() == 0);
    restart(coordinator, "clients on");
    client.undrain(coordinator.name());
    awaitStatus(coordinator, client, entry -> entry.active() && entry.reachable());
  }

  /** Returns once the new process has logged that it is ready, in these words. */
  private void restart(Child child, String readyWords) throws IOException, InterruptedException {
    progress.accept("Restarting " + child.name());
    child.kill();
    long before = child.linesLoggedWith(readyWords);
    child.restart();
    await(child, () -> child.linesLoggedWith(readyWords) > before);
  }

  private void awaitStatus(
      Child coordinator, LeewayClient client, Predicate<ClusterStatus.Coordinator> wanted)
      throws IOException, InterruptedException {
    await(
        coordinator,
        () ->
            client.status().coordinators().stream()
                .anyMatch(entry -> entry.id().equals(coordinator.name()) && wanted.test(entry)));
  }

  private void await(Child child, Condition condition) throws IOException, InterruptedException {
    while (!condition.holds()) {
      if (Timeline.nowUs() > timeline.endUs()) {
        throw new IOException(
            "the run ended before %s was back: see its log, or make the run longer"
                .formatted(child.name()));
      }
      Timeline.sleepUntil(Timeline.nowUs() + POLL_US);
    }
  }
}
