package io.leeway.bench;

import io.leeway.bench.fleet.Background;
import io.leeway.bench.fleet.Secrets;
import io.leeway.bench.fleet.SimulatedFleet;
import io.leeway.bench.fleet.Timeline;
import io.leeway.bench.local.Child;
import io.leeway.bench.local.ClockErrors;
import io.leeway.bench.local.Launcher;
import io.leeway.bench.local.LocalCluster;
import io.leeway.bench.local.Placement;
import io.leeway.bench.local.Sizing;
import io.leeway.bench.local.Starvation;
import io.leeway.bench.local.TemporaryFolder;
import io.leeway.bench.role.Setup;
import io.leeway.client.LeewayClient;
import io.leeway.protocol.time.Timetable;
import io.leeway.workload.Shard;
import io.leeway.workload.Workload;
import io.leeway.workload.generator.Generator;
import io.leeway.workload.generator.Recipe;
import io.leeway.workload.generator.Weather;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A small cluster and a simulated fleet to try things on. It keeps nothing once it is stopped. */
public record DemoCluster(int port, int sources, Consumer<String> out) {
  public static final int USUAL_PORT = 7400;

  private static final int COORDINATORS = 3;
  private static final int COORDINATOR_HEAP_MEGABYTES = 256;
  private static final Duration CLOCK_ERROR = Duration.ofMillis(1);

  /** Every site gets its own relays, so that there are zones to move about. */
  private static final int ZONE_SIZE = 1;

  /** The fleet's values repeat after this long. */
  private static final int LOOP_SECONDS = 600;

  private static final long STARTUP_US = 90_000_000;
  private static final long CHECK_EVERY_US = 250_000;

  /** A process that the user kills stays down for long enough to see the others take over. */
  private static final long DOWNTIME_US = 10_000_000;

  /** One server dies as soon as it is enrolled, as some always have in a real fleet. */
  private static final int DEAD_SERVER = 0;

  private static final Map<String, String> EXAMPLES =
      Map.of(
          "total-egress",
          "sum(egress_mbps) within 1% tolerate 1% missing",
          "eu-egress",
          "sum(egress_mbps{region=~\"eu-.*\"}) within 1% tolerate 2 missing",
          "worst-errors",
          "max(error_rate) within 0.5 tolerate 1% missing",
          "mean-errors",
          "avg(error_rate{pool=\"p0\"}) within 0.05 tolerate 2 missing",
          "p99-connections",
          "quantile(0.99, connections) within 2% tolerate 1% missing",
          "traffic-drop",
          "sum(egress_mbps) < 100000 tolerate 1% missing");

  /** Runs until the process is stopped or the thread interrupted. */
  public void run(Launcher.Program program) throws IOException, InterruptedException {
    Recipe recipe = Recipe.of(sources, LOOP_SECONDS);
    Sizing sizing = Sizing.of(sources, recipe.metrics());
    try (TemporaryFolder folder = new TemporaryFolder();
        Launcher launcher =
            new Launcher(program, sizing, Starvation.NONE, folder.path().resolve("logs"))) {
      Path workloadFolder = folder.path().resolve("workload");
      Generator.write(recipe, List.of(), workloadFolder);
      Workload workload = Weather.allowForMissing(workloadFolder);
      LocalCluster cluster =
          new LocalCluster(
              shape(),
              Secrets.NONE,
              workload,
              sizing,
              launcher,
              new Placement(workload, sizing, folder.path()),
              folder.path());
      out.accept("Starting a catalog, %d coordinators and the relays".formatted(COORDINATORS));
      cluster.startCore();
      cluster.awaitHealthy();
      cluster.startRelays(workloadFolder);
      out.accept("Enrolling %,d simulated servers".formatted(sources));
      try (SimulatedFleet servers = startFleet(workload, cluster);
          Background<?> fleet = Background.run("fleet", () -> playForEver(servers));
          Background<?> exporters = Background.run("exporters", () -> exportForEver(servers));
          LeewayClient client = LeewayClient.builder(cluster.urls()).build()) {
        Setup setup = new Setup(client, workload, Timeline.nowUs() + STARTUP_US);
        setup.declareMetrics();
        setup.awaitFleet(new Timeline(Timeline.nowUs(), workload.outline()));
        servers.kill(DEAD_SERVER);
        EXAMPLES.forEach(client::putQuery);
        launcher.check();
        out.accept(welcome(cluster, workload.fleet().server(DEAD_SERVER).id(), folder.path()));
        reviveForEver(launcher, List.of(fleet, exporters));
      }
    }
  }

  private LocalCluster.Shape shape() {
    return new LocalCluster.Shape(
        1,
        COORDINATORS,
        OptionalInt.of(COORDINATOR_HEAP_MEGABYTES),
        OptionalInt.of(port),
        Optional.empty(),
        ClockErrors.everywhere(CLOCK_ERROR),
        ZONE_SIZE,
        /* hasLoneZone= */ false);
  }

  private static SimulatedFleet startFleet(Workload workload, LocalCluster cluster)
      throws IOException {
    Timeline timeline = new Timeline(Timeline.nowUs(), workload.outline());
    SimulatedFleet.Options options =
        new SimulatedFleet.Options(
            cluster.relays(), Shard.WHOLE, 1, Optional.of(CLOCK_ERROR), cluster.secrets());
    return new SimulatedFleet(workload, timeline, options);
  }

  private static void playForEver(SimulatedFleet fleet) throws IOException, InterruptedException {
    fleet.play(Integer.MAX_VALUE, (step, source, beforeUs, afterUs) -> {});
  }

  /** As in the daemon, the last reading of a beat is shortly before it. */
  private static void exportForEver(SimulatedFleet fleet) throws InterruptedException {
    List<DemoExporter> exporters = fleet.addInputs(DemoExporter::new);
    long gapUs = Timetable.DEFAULT.beatUs() / 2;
    while (true) {
      exporters.forEach(DemoExporter::publish);
      Timeline.sleepUntil((Timeline.nowUs() + gapUs / 2) / gapUs * gapUs + gapUs / 2);
    }
  }

  private void reviveForEver(Launcher launcher, List<Background<?>> fleet)
      throws IOException, InterruptedException {
    Map<Child, Long> diedAtUs = new HashMap<>();
    while (fleet.stream().noneMatch(Background::isDone)) {
      Timeline.sleepUntil(Timeline.nowUs() + CHECK_EVERY_US);
      for (Child child : launcher.children()) {
        if (child.isAlive()) {
          continue;
        }
        if (Timeline.nowUs() - diedAtUs.computeIfAbsent(child, c -> Timeline.nowUs())
            > DOWNTIME_US) {
          diedAtUs.remove(child);
          child.restart();
          out.accept(
              "%s had stopped, and is back as process %d".formatted(child.name(), child.pid()));
        }
      }
    }
    fleet.stream().filter(Background::isDone).findFirst().orElseThrow().await();
  }

  private String welcome(LocalCluster cluster, String deadServer, Path folder) {
    String servers = cluster.urls().stream().map(URI::toString).collect(Collectors.joining(","));
    return """

        Leeway is up. See it in a browser at %s

        Its servers have the gauges egress_mbps, connections and error_rate, a few labelled
        series, and the labels site, region, rack, pool and hardware. In another terminal, try:
        %s
          ./leeway ask 'topk(5, sum by (customer) (rate(bytes_sent_total[10s])))'
          ./leeway watch
          ./leeway query add mine 'sum(connections{region="us-east"}) within 2%% tolerate 1 missing'
          ./leeway status
          curl %s/v1/queries/total-egress/answer

        The server %s is dead, as some always are. Its queries are widened and name it,
        but those that tolerate it are still usable:

          ./leeway query get total-egress
          ./leeway query missing total-egress

        Then kill a coordinator while you watch. It will be started again after %d s.

          kill -9 %d

        Logs are in %s. Ctrl-C stops everything and keeps nothing."""
        .formatted(
            cluster.urls().get(1),
            port == USUAL_PORT ? "" : "\n  export LEEWAY_SERVER=" + servers,
            cluster.urls().get(0),
            deadServer,
            DOWNTIME_US / 1_000_000,
            cluster.coordinators().get(0).pid(),
            folder.resolve("logs"));
  }
}
