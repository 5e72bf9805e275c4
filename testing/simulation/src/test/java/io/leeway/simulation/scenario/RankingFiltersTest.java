package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.SourceConfig;
import io.leeway.catalog.state.Command;
import io.leeway.link.evidence.Digest;
import io.leeway.protocol.wire.MessageCodec.Message;
import io.leeway.simulation.truth.Page;
import io.leeway.simulation.truth.Page.Line;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three sites have a server each, with the slightly noisy traffic of four customers. */
class RankingFiltersTest {
  private static final List<String> SITES = List.of("a", "b", "c");

  private final ScenarioCluster scene = new ScenarioCluster();
  private final Random random = new Random(1);
  private final double[] traffic = {400, 300, 200, 100};
  private int reports;

  RankingFiltersTest() {
    List.of("all", "a", "b", "c", "d").forEach(id -> scene.submit(new Command.DeleteQuery(id)));
    SITES.forEach(this::addServer);
    scene
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, Message message) {
                reports += message instanceof Digest digest ? digest.reports() : 0;
              }
            });
    scene.run(4 * BEAT_US);
  }

  @ParameterizedTest
  @ValueSource(strings = {"topk(2, sum by (customer) (traffic))", "sum by (customer) (traffic)"})
  void aKeyThatFallsToZeroLeavesTheOthersTheirFilters(String query) {
    scene.put("customers", query + " within 5%");
    scene.run(20 * BEAT_US);

    reports = 0;
    traffic[3] = 0;
    scene.run(20 * BEAT_US);

    assertThat(reports).isBetween(SITES.size(), 2 * SITES.size());
  }

  private void addServer(String site) {
    String id = site + "9";
    SourceConfig.Builder config = SourceConfig.builder(id).label("site", site);
    scene.world.relaysOf(site).forEach(relay -> config.relay(relay.address()));
    SourceHost host = scene.world.addSource(id, config.build());
    host.addInput();
    host.start();
    scene.world.timeline().every(BEAT_US, () -> host.publish(new Page(id, Map.of(), page(), true)));
  }

  private List<Line> page() {
    return IntStream.range(0, traffic.length).mapToObj(this::lineOf).toList();
  }

  private Line lineOf(int customer) {
    double value = traffic[customer] * (1 + 0.002 * random.nextGaussian());
    return new Line("traffic", "customer", "c" + customer, value);
  }
}
