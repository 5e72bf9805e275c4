package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Claim;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.MetricNames;
import io.leeway.agent.series.Scrape;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.world.SourceHost;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a job gives on other servers says whether an exporter that never answered has a metric. */
class UnreadInputsTest {
  private final ExporterFleet fleet = new ExporterFleet(3);

  @Test
  void anUnreadInputOfAnotherJobOnAnotherServerCostsNothing() {
    fleet.show(fleet.addServer("lb", "a"), "sessions", "job", Map.of("haproxy", 7.0));
    addUnreadInput(fleet.addServer("db", "a"), "node");
    fleet.put("q", "sum(sessions) within 1%");
    fleet.runBeats(6);

    assertThat(fleet.latest("q").status()).isEqualTo(Status.BOUNDED);
  }

  @Test
  void anUnreadInputKeepsItsServerMissingFromWhatItsJobGivesElsewhereAndFromWhatNobodyGives() {
    fleet.show(fleet.addServer("lb", "a"), "sessions", "job", Map.of("edge", 7.0));
    addUnreadInput(fleet.addServer("new", "b"), "edge");
    fleet.put("q", "sum(sessions) within 1%");
    fleet.put("backup", "max(backup_age) > 5");
    fleet.runBeats(6);

    assertThat(fleet.latest("q").missingSources()).containsExactly("new");
    assertThat(fleet.latest("backup").result().alert()).isEqualTo(AlertState.UNKNOWN);
  }

  @Test
  @ExpectedToFail("Bug 3300: the first copy's job is named after the metric, and this one's is not")
  void aCopyWhoseJobIsNamedAfterItsRoleIsNotLeftOut() {
    SourceHost both = fleet.addServer("both", "a");
    fleet.show(both, "redis_clients", "job", Map.of("redis", 10.0));
    addUnreadInput(both, "queue");
    fleet.put("q", "sum(redis_clients) within 1%");
    fleet.runBeats(6);

    assertThat(fleet.latest("q").missingSources()).containsExactly("both");
  }

  @Test
  void aCopyIsMissedOnceAnotherServerShowsWhatItsJobGives() {
    SourceHost both = fleet.addServer("both", "a");
    fleet.show(both, "redis_clients", "job", Map.of("redis", 10.0));
    addUnreadInput(both, "varnish");
    fleet.put("q", "sum(redis_clients) within 1%");
    fleet.runBeats(4);
    assertThat(fleet.latest("q").status()).isEqualTo(Status.BOUNDED);

    fleet.show(fleet.addServer("far", "b"), "redis_clients", "job", Map.of("varnish", 90.0));
    fleet.runBeats(50);

    assertThat(fleet.latest("q").missingSources()).containsExactly("both");
  }

  @Test
  void aSumGoesOnOnceAnotherServerShowsThatTheJobGivesOtherMetrics() {
    SourceHost both = fleet.addServer("both", "a");
    fleet.show(both, "sessions", "job", Map.of("edge", 10.0));
    addUnreadInput(both, "shop");
    fleet.put("q", "sum(sessions) within 1%");
    fleet.put("each", "sessions > 5");
    fleet.runBeats(4);
    assertThat(fleet.latest("q").missingSources()).containsExactly("both");
    assertThat(fleet.activePages("each")).hasSize(1);

    fleet.show(fleet.addServer("far", "b"), "orders", "job", Map.of("shop", 90.0));
    fleet.runBeats(20);

    assertThat(fleet.latest("q").status()).isEqualTo(Status.BOUNDED);
    assertThat(requireNonNull(fleet.latest("q").range()).hi()).isBetween(10.0, 10.1);
  }

  @Test
  @ExpectedToFail("Bug 3300: a job that gives other metrics elsewhere counts as another kind")
  void aJobThatGivesOnlySomeOfAnExportersMetricsElsewhereMayGiveTheOthersHere() {
    SourceHost both = fleet.addServer("both", "a");
    fleet.show(both, pageOf("cache", "redis_clients", "redis_replica_lag"));
    addUnreadInput(both, "queue");
    fleet.show(fleet.addServer("primary", "b"), pageOf("queue", "redis_clients"));
    fleet.put("q", "sum(redis_replica_lag) within 1%");
    fleet.runBeats(30);

    assertThat(fleet.latest("q").missingSources()).containsExactly("both");
  }

  @Test
  @ExpectedToFail("Bug 3300: a job that gives other metrics elsewhere counts as another kind")
  void aJobOfSeveralKindsOfExporterMayBeOfAnyKind() {
    SourceHost both = fleet.addServer("both", "a");
    fleet.show(both, pageOf("redis", "redis_clients"));
    addUnreadInput(both, "queue");
    fleet.show(fleet.addServer("one", "b"), pageOf("queue", "rabbitmq_messages", "go_threads"));
    fleet.show(fleet.addServer("two", "b"), pageOf("queue", "kafka_brokers"));
    fleet.put("q", "sum(redis_clients) within 1%");
    fleet.runBeats(30);

    assertThat(fleet.latest("q").missingSources()).containsExactly("both");
  }

  @Test
  void anExporterThatNoServerHasReadCostsNoPageOfAnotherInput() {
    SourceHost hot = fleet.addServer("hot", "a");
    fleet.show(hot, "node_load1", "job", Map.of("node", 50.0));
    addUnreadInput(hot, "varnish");
    fleet.put("q", "max(node_load1) > 10");
    fleet.runBeats(30);

    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.FIRING);
  }

  @Test
  void norDoesItOfARuleThatNamesOrKeepsTheJob() {
    SourceHost hot = fleet.addServer("hot", "a");
    fleet.show(hot, "node_load1", "job", Map.of("node", 50.0));
    addUnreadInput(hot, "varnish");
    fleet.put("named", "max(node_load1{job='node'}) > 10");
    fleet.put("kept", "max by (job) (node_load1) > 10");
    fleet.runBeats(30);

    assertThat(fleet.activePages("named")).hasSize(1);
    assertThat(fleet.activePages("kept")).hasSize(1);
  }

  private static Scrape pageOf(String job, String... metrics) {
    Scrape.Builder page = new Scrape.Builder(name -> true);
    for (String metric : metrics) {
      page.add(metric, Labels.of("job", job), 1);
    }
    return page.build();
  }

  /** Does what a daemon does for an exporter that has never answered. */
  private static void addUnreadInput(SourceHost server, String job) {
    FeedConfig config = FeedConfig.of(Duration.ZERO).withLabels(Labels.of("job", job));
    Feed feed = server.source().series().addFeed(config);
    feed.claimOnly(new Claim(metric -> false, MetricNames.ANY, Set.of()));
    feed.fail();
  }
}
