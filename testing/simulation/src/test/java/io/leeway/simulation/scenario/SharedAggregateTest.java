package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.catalog.state.Command;
import io.leeway.model.query.Query;
import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.simulation.world.SourceHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(
      value = "Bug 2322: no report says which token an agent charges",
      withExceptions = AssertionError.class)
  void itPassesThoughSeveralOrdersInARowAreLost() {
    loseOrders(5);

    assertThat(fleet.submit(new Command.DeleteQuery("draft"))).isTrue();
    fleet.runBeats(20);

    assertThat(tokensOf("depth")).isEqualTo(tokensOf("own"));
  }

  @Test
  @ExpectedToFail(
      value = "Bug 2322: what two tokens need shares the fate of the first one's excess",
      withExceptions = AssertionError.class)
  void itIsNotChargedToTheFirstAloneWhileBothNeedIt() {
    put("first", "large", "max(excess) > 100");

    assertThat(tokensOf("depth")).isNotEqualTo(tokensOf("excess"));
  }

  @Test
  @ExpectedToFail(
      value = "Bug 2481: a relay has one token for an expression, whichever servers each needs",
      withExceptions = AssertionError.class)
  void itIsNotChargedToATokenThatNeedsItOnlyOfOtherServers() {
    fleet.addServer("cache", "a", config -> config.label("role", "cache"));
    fleet.runBeats(8);

    put("first", "of-caches", "max(lag{role=\"cache\"}) > 100");
    put("second", "of-proxies", "max(lag{role=\"proxy\"}) > 100");

    assertThat(tokensOf("lag")).isEqualTo(tokensOf("own"));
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
