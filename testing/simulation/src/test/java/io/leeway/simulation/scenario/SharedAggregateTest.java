package io.leeway.simulation.scenario;

import static io.leeway.coordinator.answer.Reason.OVER_LIMIT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.model.query.Query;
import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.simulation.world.SourceHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which token a server charges for an expression that two have needed. */
class SharedAggregateTest {
  private final ExporterFleet fleet = new ExporterFleet(3);
  private final SourceHost server =
      fleet.addServer("proxy", "a", config -> config.label("role", "proxy"));

  @BeforeEach
  void putAnAlertThatAnotherTokenHasAlready() {
    fleet.show(server, "depth", "backend", Map.of("x", 500.0));
    fleet.runBeats(4);
    put("first", "draft", "max(depth) > 100");
    put("second", "alert", "max(depth) > 100");
    put("second", "other", "max(own) > 100");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itPassesToTheTokenThatStillNeedsIt(boolean isAnOrderLost) {
    assertThat(tokensOf("depth")).isNotEqualTo(tokensOf("own"));
    loseOrders(isAnOrderLost ? 1 : 0);

    assertThat(fleet.submit(new Command.DeleteQuery("draft"))).isTrue();
    fleet.runBeats(12);

    assertThat(tokensOf("depth")).isEqualTo(tokensOf("own"));
  }

  @Test
  void itPassesThoughSeveralOrdersInARowAreLost() {
    loseOrders(5);

    assertThat(fleet.submit(new Command.DeleteQuery("draft"))).isTrue();
    fleet.runBeats(20);

    assertThat(tokensOf("depth")).isEqualTo(tokensOf("own"));
  }

  @Test
  void aServerWhoseChargesAreRightIsNotRemindedOfThem() {
    fleet.runBeats(2);
    AtomicInteger orders = new AtomicInteger();
    fleet
        .world
        .network()
        .corrupt(
            fleet.world.relaysOf("a").get(0),
            sent -> {
              orders.addAndGet(sent instanceof ExpressionOrder ? 1 : 0);
              return List.of(sent);
            });

    fleet.runBeats(40);

    assertThat(orders).hasValue(0);
  }

  @Test
  void itIsNotChargedToTheFirstAloneWhileBothNeedIt() {
    put("first", "large", "max(excess) > 100");

    assertThat(tokensOf("depth")).isNotEqualTo(tokensOf("excess"));
  }

  @Test
  void itIsNotChargedToATokenThatNeedsItOnlyOfOtherServers() {
    fleet.addServer("cache", "a", config -> config.label("role", "cache"));
    fleet.runBeats(8);

    put("first", "of-caches", "max(lag{role=\"cache\"}) > 100");
    put("second", "of-proxies", "max(lag{role=\"proxy\"}) > 100");

    assertThat(tokensOf("lag")).isEqualTo(tokensOf("own"));
  }

  @Test
  void itPassesThoughItsRelayRestartsMeanwhile() {
    fleet.world.relaysOf("a").get(0).kill();
    assertThat(fleet.submit(new Command.DeleteQuery("draft"))).isTrue();
    put("first", "large", "max(excess) > 100");
    fleet.world.relaysOf("a").get(0).start();
    fleet.runBeats(12);

    assertThat(tokensOf("depth")).isEqualTo(tokensOf("own"));
  }

  /** Bug 2650. */
  @Test
  void aWindowThatFilledInMaintenancePassesToItsTokenWhenThatEnds() {
    put("second", "window", "max(max_over_time(lag[5s])) > 100");
    Command start = new FleetChange.StartMaintenance("w", List.of("proxy"), null, 600_000_000, "");
    assertThat(fleet.submit(start)).isTrue();
    fleet.runBeats(100);

    assertThat(fleet.submit(new FleetChange.EndMaintenance("w", ""))).isTrue();
    fleet.runBeats(4);

    assertThat(tokensOf("lag")).isEqualTo(tokensOf("own"));
  }

  @Test
  void anAlertFiresThoughTheTokenThatHadItFirstOverfillsTheReport() {
    overfillTheReport(List.of("first"));

    put("second", "same", "sum by (i) (m0) > 118");
    fleet.runBeats(2);

    assertThat(fleet.answers("same", 15))
        .extracting(answer -> answer.result().alert())
        .containsOnly(AlertState.FIRING);
  }

  /** Bug 2711. */
  @Test
  void anAlertOfManyTokensFiresThoughManyOthersOverfillTheReport() {
    overfillTheReport(IntStream.range(0, 8).mapToObj(n -> "loud-" + n).toList());

    for (int team = 0; team < 8; team++) {
      assertThat(fleet.submit(new Command.DeleteQuery("loud-" + team + "-0"))).isTrue();
      put("quiet-" + team, "same-" + team, "sum by (i) (m0) > 118");
    }
    fleet.runBeats(12);

    assertThat(fleet.answers("same-0", 15))
        .extracting(answer -> answer.result().alert())
        .containsOnly(AlertState.FIRING);
  }

  /** Gives each token the same twelve alerts, of which the one on m0 does not fit. */
  private void overfillTheReport(List<String> owners) {
    Scrape.Builder page = new Scrape.Builder(name -> true);
    Random random = new Random(1);
    for (int metric = 0; metric < 12; metric++) {
      for (int key = 0; key < (metric == 0 ? 120 : 100); key++) {
        String name = new UUID(random.nextLong(), random.nextLong()).toString();
        page.add("m" + metric, Labels.of("i", name), key + random.nextDouble());
      }
      Query alert = Query.parse("sum by (i) (m" + metric + ") > 118");
      for (String owner : owners) {
        assertThat(fleet.submit(new Command.PutQuery(owner + "-" + metric, alert, owner))).isTrue();
      }
      fleet.runBeats(2);
    }
    fleet.show(server, page.build());
    assertThat(fleet.answers(owners.get(0) + "-0", 3))
        .last()
        .extracting(Answer::reason)
        .isEqualTo(OVER_LIMIT);
  }

  private void loseOrders(int count) {
    AtomicInteger left = new AtomicInteger(count);
    fleet
        .world
        .network()
        .corrupt(
            fleet.world.relaysOf("a").get(0),
            sent ->
                sent instanceof ExpressionOrder && left.getAndDecrement() > 0
                    ? List.of()
                    : List.of(sent));
  }

  private void put(String owner, String id, String query) {
    assertThat(fleet.submit(new Command.PutQuery(id, Query.parse(query), owner))).isTrue();
    fleet.runBeats(2);
  }

  private Set<Integer> tokensOf(String metric) {
    Feed input =
        server.source().series().addFeed(FeedConfig.of(Duration.ZERO).withOnly(any -> false));
    return requireNonNull(input.tokensByMetric().get(metric));
  }
}
