package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static java.util.Objects.requireNonNull;

import io.leeway.agent.SourceConfig;
import io.leeway.coordinator.evidence.Workers;
import io.leeway.simulation.truth.Page;
import io.leeway.simulation.truth.Page.Line;
import io.leeway.simulation.world.SourceHost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A {@link ScenarioCluster} whose coordinators have further threads. Each site also has a server
 * with moving series, and some queries of them.
 */
final class SeriesCluster {
  private static final List<String> SITES = List.of("a", "b", "c", "d");
  private static final int CUSTOMERS = 5;

  final ScenarioCluster cluster;
  private final Map<String, SourceHost> servers = new HashMap<>();
  private final Map<String, Double> sessions = new HashMap<>();

  SeriesCluster(int evaluators, Workers workers) {
    cluster =
        new ScenarioCluster(
            world -> {
              world.setEvaluators(() -> evaluators);
              world.setWorkers(workers);
            });
    SITES.forEach(this::addServer);
    cluster.pages().noteSeriesOf("sessions");
    cluster.run(4 * BEAT_US);

    for (String site : SITES) {
      String ofSite = "sessions{site=\"%s\"}".formatted(site);
      cluster.put("sum-" + site, "sum(%s) within 5%%".formatted(ofSite));
      cluster.put("max-" + site, "max(%s) within 5%%".formatted(ofSite));
    }
    cluster.put("by", "sum by (customer) (sessions) within 5%");
    cluster.put("median", "quantile(0.5, sessions) within 5%");
    cluster.put("leaders", "topk(3, sessions) within 5%");
    cluster.put("top", "topk(2, sum by (customer) (sessions)) within 5%");
    cluster.run(5 * BEAT_US);
  }

  /** Sets about how many sessions the largest customer of a server has. */
  void show(String server, double most) {
    sessions.put(server, most);
  }

  void kill(String server) {
    requireNonNull(servers.get(server)).kill();
  }

  private void addServer(String site) {
    String id = site + 9;
    SourceConfig.Builder config = SourceConfig.builder(id).label("site", site);
    cluster.world.relaysOf(site).forEach(relay -> config.relay(relay.address()));
    SourceHost host = cluster.world.addSource(id, config.build());
    host.addInput();
    host.start();
    servers.put(id, host);

    show(id, 1_000);
    SplittableRandom random = new SplittableRandom(id.hashCode());
    Runnable publish =
        () -> {
          double most = sessions.getOrDefault(id, 0.0) * random.nextDouble(0.95, 1.05);
          List<Line> lines =
              IntStream.rangeClosed(1, CUSTOMERS)
                  .mapToObj(rank -> new Line("sessions", "customer", "c" + rank, most / rank))
                  .toList();
          host.publish(new Page(id, Map.of(), lines, true));
        };
    cluster.world.timeline().every(BEAT_US / 2, publish);
  }
}
