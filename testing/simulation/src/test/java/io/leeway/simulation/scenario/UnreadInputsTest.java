package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.leeway.agent.series.Claim;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.value.MetricNames;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.answer.UnreadMembers;
import io.leeway.coordinator.question.QuestionResult;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.query.Tolerance;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.SourceHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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

    assertUsableWithout(fleet.latest("q"), 7, "db");

    fleet.show(fleet.addServer("other", "b"), pageOf("node", "node_load1"));
    fleet.runBeats(12);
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
    assertUsableWithout(fleet.latest("q"), 10, "both");

    fleet.show(fleet.addServer("far", "b"), "redis_clients", "job", Map.of("varnish", 90.0));

    assertThat(fleet.answers("q", 50)).allMatch(answer -> answer.missingSources().contains("both"));
    assertThat(fleet.latest("q").missingSources()).containsExactly("both");
    assertThat(fleet.latest("q").mayBeActedOn()).isFalse();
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

  @ParameterizedTest
  @CsvSource({
    "redis-cache, redis-queue, redis_clients",
    "cache, redis2, redis_clients",
    "cache, queue, redis_clients",
    "redis, queue, redis_clients",
    "proxy, proxy-2, sessions",
    "haproxy, varnish, process_open_fds",
    "edge, varnish, haproxy_sessions",
    "prod-haproxy-exporter, prod-shop-exporter, haproxy_sessions"
  })
  void whateverTheJobsAreCalledNoSumIsShortAndNoPageIsLost(
      String job, String unread, String metric) {
    fleet.show(fleet.addServer("well", "b"), metric, "job", Map.of(job, 1.0));
    fleet.put("q", "sum(%s) within 1%%".formatted(metric));
    fleet.put("high", "sum by (site) (%s) > 5".formatted(metric));
    fleet.put("higher", "max(%s) > 50".formatted(metric));
    SourceHost both = fleet.addServer("both", "a");
    fleet.show(both, metric, "job", Map.of(job, 10.0));
    addUnreadInput(both, unread);

    for (int beat = 0; beat < 10; beat++) {
      fleet.runBeats(1);
      assertThat(fleet.world.coordinators())
          .map(host -> fleet.latestAt(host, "q"))
          .allMatch(answer -> answer.members() < 2 || answer.missingSources().contains("both"));
    }
    assertUsableWithout(fleet.latest("q"), 11, "both");
    assertThat(fleet.activePages("high")).hasSize(1);
    assertThat(fleet.latest("higher").result().alertDecision())
        .isEqualTo(AlertDecision.of(AlertState.CLEAR, Basis.REPORTED));

    fleet.show(both, metric, "job", Map.of(job, 2.0));
    fleet.runBeats(5);
    assertThat(fleet.activePages("high")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"site", "instance"})
  void onlyItsOwnServersGroupIsInDoubt(String label) {
    SourceHost both = fleet.addServer("both", "a");
    fleet.show(both, pageOf("edge", "sessions"));
    addUnreadInput(both, "shop");
    fleet.show(fleet.addServer("well", "b"), pageOf("edge", "sessions"));
    fleet.put("groups", "sum by (%s) (sessions) within 1%%".formatted(label));
    fleet.put("site", "sum(sessions{site='b'}) within 1%");
    fleet.put("job", "sum(sessions{job='edge'}) within 1%");
    fleet.runBeats(4);

    assertThat(fleet.latest("groups").groups())
        .map(group -> group.result().status())
        .containsExactly(Status.WIDENED, Status.BOUNDED);
    assertThat(fleet.latest("groups").mayBeActedOn()).isTrue();
    assertThat(fleet.latest("site").status()).isEqualTo(Status.BOUNDED);
    assertThat(fleet.latest("job").status()).isEqualTo(Status.BOUNDED);
  }

  @Test
  void answersFollowAnInputAtOnceHoweverOftenItComesAndGoes() {
    SourceHost both = fleet.addServer("both", "a");
    fleet.show(both, pageOf("edge", "sessions"));
    fleet.put("q", "sum(sessions) within 1%");
    for (int time = 0; time < 3; time++) {
      // A zone's ordinary writes of profiles are rationed, and these use them up.
      for (int change = 0; change < 12; change++) {
        fleet.show(both, pageOf("edge", "sessions", "new_%d_%d".formatted(time, change)));
        fleet.runBeats(1);
      }
      Feed unread = addUnreadInput(both, "shop");
      fleet.runBeats(2);
      assertUsableWithout(fleet.latest("q"), 1, "both");

      unread.close();
      fleet.runBeats(3);
      assertThat(fleet.latest("q").status()).isEqualTo(Status.BOUNDED);
    }
  }

  @Test
  void everyCoordinatorShowsAnInputThatIsAddedDuringAnOutageOfTheCatalog() {
    SourceHost both = fleet.addServer("both", "a");
    fleet.show(both, pageOf("redis", "redis_clients"));
    fleet.put("q", "sum(redis_clients) within 1%");
    fleet.runBeats(4);
    fleet.world.log().impair((host, way) -> true, Conditions.CUT);
    fleet.runBeats(6);

    Feed unread = addUnreadInput(both, "queue");
    fleet.runBeats(1);
    for (int beat = 0; beat < 10; beat++) {
      fleet.runBeats(1);
      fleet
          .world
          .coordinators()
          .forEach(it -> assertUsableWithout(fleet.latestAt(it, "q"), 1, "both"));
    }

    unread.close();
    fleet.runBeats(5);
    assertThat(fleet.latest("q").status()).isEqualTo(Status.BOUNDED);
  }

  @Test
  void anUnreadInputCostsNothingToAMetricThatIsOnlyAGauge() {
    fleet.declare(new Metric("load", "", 0, 100, 0.1));
    SourceHost app = fleet.addServerWithOnly("load", "app", "a");
    app.set(0, 7);
    addUnreadInput(fleet.addServer("db", "a"), "node");
    fleet.put("q", "sum(load) within 5%");
    fleet.runBeats(20);

    assertThat(fleet.latest("q").status()).isEqualTo(Status.BOUNDED);

    fleet.show(fleet.addServer("far", "b"), "load", "job", Map.of("shop", 3.0));
    fleet.runBeats(20);
    assertUsableWithout(fleet.latest("q"), 10, "db");
  }

  @Test
  @ExpectedToFail(
      value = "Bug 4202: a server in doubt that has none of a declared metric is no member",
      withExceptions = AssertionError.class)
  void aServerInDoubtIsAmongTheMembersOfADeclaredMetric() {
    fleet.declare(new Metric("load", "", 0, 100, 0.1));
    fleet.show(fleet.addServer("far", "b"), "load", "job", Map.of("shop", 3.0));
    addUnreadInput(fleet.addServer("db", "a"), "node");
    fleet.put("q", "sum(load) within 1%");
    fleet.runBeats(20);

    assertThat(fleet.latest("q").members() - fleet.latest("q").missing()).isEqualTo(1);
  }

  @Test
  void aMetricThatIsOnlyPushedMayBeOnAPageOfAJobThatNobodyHasRead() {
    SourceHost both = fleet.addServer("both", "a");
    Feed pushed = both.source().series().addFeed(FeedConfig.of(Duration.ofMinutes(10)));
    pushed.takeFromSenders("shop");
    pushed.publish(pageOf("shop", "orders"), fleet.world.timeline().nowUs());
    addUnreadInput(both, "checkout");
    fleet.put("q", "sum(orders) within 1%");
    fleet.runBeats(6);

    assertUsableWithout(fleet.latest("q"), 1, "both");

    fleet.show(fleet.addServer("other", "b"), pageOf("checkout", "baskets"));
    fleet.runBeats(12);
    assertThat(fleet.latest("q").status()).isEqualTo(Status.BOUNDED);
  }

  @Test
  void aWindowIsNotBoundedWhileItHasStepsThatWereInDoubt() {
    SourceHost both = fleet.addServer("both", "a");
    fleet.show(both, "sessions", "job", Map.of("edge", 10.0));
    Feed unread = addUnreadInput(both, "shop");
    fleet.put("least", "min_over_time(sum(sessions)[40s:4s]) within 1%");
    fleet.runBeats(30);

    unread.close();
    fleet.show(both, "sessions", "job", Map.of("edge", 10.0, "shop", 90.0));

    assertThat(fleet.answers("least", 10)).noneMatch(answer -> answer.status() == Status.BOUNDED);
    assertThat(fleet.latest("least").mayBeActedOn()).isTrue();
    assertThat(fleet.latest("least").reason()).isEqualTo(Reason.WINDOW_INCOMPLETE);
    fleet.runBeats(20);
    assertThat(fleet.latest("least").status()).isEqualTo(Status.BOUNDED);
  }

  @Test
  @ExpectedToFail("Bug 4322: a server gives all its series of a metric, or none")
  void anExporterThatIsDownCostsNoPageOfAnotherThatHasTheSameMetric() {
    fleet.show(fleet.addServer("well", "b"), "process_open_fds", "job", Map.of("edge", 5.0));
    SourceHost both = fleet.addServer("both", "a");
    fleet.show(both, "process_open_fds", "job", Map.of("cache", 900.0));
    addUnreadInput(both, "edge");
    fleet.put("q", "process_open_fds > 500");
    fleet.runBeats(12);

    assertThat(fleet.activePages("q")).hasSize(1);
  }

  /** Bug 4120. */
  @Test
  void aServerWithTooManyNamesShowsItsUnreadInputToo() {
    SourceHost both = fleet.addServer("both", "a");
    String[] names = IntStream.range(0, 9_000).mapToObj(n -> "m" + n).toArray(String[]::new);
    fleet.show(both, pageOf("redis", names));
    addUnreadInput(both, "queue");
    fleet.put("q", "sum(m7) within 1%");
    fleet.runBeats(6);

    assertUsableWithout(fleet.latest("q"), 1, "both");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "absent(varnish_up)",
        "node_load1 > 0 unless on (instance) draining",
        "(sum(errors) or vector(0)) + sum(node_load1) > 0"
      })
  void aRuleThatAlsoReadsAMetricWhichNobodyGivesStillPages(String rule) {
    SourceHost only = fleet.addServer("only", "a");
    fleet.show(only, pageOf("node", "node_load1"));
    addUnreadInput(only, "varnish");
    fleet.put("q", rule);
    fleet.runBeats(30);

    assertThat(fleet.activePages("q")).hasSize(1);
    assertThat(fleet.latest("q").missingSources()).containsExactly("only");
  }

  @Test
  void aJobThatIsReadElsewhereMayGiveAMetricWhichNobodyGives() {
    fleet.show(fleet.addServer("well", "a"), pageOf("node", "node_load1"));
    addUnreadInput(fleet.addServer("db", "a"), "node");
    fleet.put("q", "sum(backup_age) or vector(0) within 1");
    fleet.runBeats(20);

    assertUsableWithout(fleet.latest("q"), 0, "db");
  }

  @Test
  void aQuestionShowsTheInputToo() {
    SourceHost both = fleet.addServer("both", "a");
    fleet.show(both, pageOf("edge", "sessions"));
    addUnreadInput(both, "shop");
    fleet.runBeats(6);
    List<QuestionResult> results = new ArrayList<>();
    CoordinatorApi api = fleet.world.coordinators().get(0).coordinatorApi();
    api.ask(Query.parseQuestion("sum(sessions)", Tolerance.NONE), false, results::add);
    fleet.runBeats(6);

    assertUsableWithout(((QuestionResult.Answered) results.get(0)).answer(), 1, "both");
  }

  @Test
  void aWindowOverAnswersShowsTheInputAndStillPages() {
    SourceHost both = fleet.addServer("both", "a");
    fleet.show(both, "sessions", "job", Map.of("edge", 10.0));
    addUnreadInput(both, "shop");
    fleet.put("mean", "avg_over_time(sum(sessions)[20s:4s]) within 1%");
    fleet.put("high", "avg_over_time(sum(sessions)[20s:4s]) > 5");
    fleet.runBeats(30);

    assertThat(fleet.latest("mean").status()).isEqualTo(Status.WIDENED);
    assertThat(fleet.latest("mean").result().actOn()).isEqualTo(Basis.REPORTED);
    assertThat(fleet.activePages("high")).hasSize(1);

    fleet.show(both, "sessions", "job", Map.of("edge", 1.0));
    fleet.runBeats(30);
    assertThat(fleet.activePages("high")).isEmpty();
  }

  @Test
  void anInputThatAWholeFleetLacksLeavesEveryGroupInDoubtAndUsable() {
    for (int index = 0; index < UnreadMembers.MOST + 5; index++) {
      SourceHost server = fleet.addServer("s" + index, index % 2 == 0 ? "a" : "b");
      fleet.show(server, pageOf("edge", "sessions"));
      addUnreadInput(server, "shop");
    }
    fleet.put("each", "sum by (instance) (sessions) within 1%");
    fleet.runBeats(6);

    Answer answer = fleet.latest("each");
    assertThat(answer.missing()).isEqualTo(UnreadMembers.MOST);
    assertThat(answer.groups())
        .hasSize(UnreadMembers.MOST + 5)
        .map(Answer.Group::result)
        .allMatch(group -> group.status() == Status.WIDENED && group.actOn() == Basis.REPORTED);
  }

  /** The interval holds whatever the unread input has, and what has been read may be acted on. */
  private static void assertUsableWithout(Answer answer, double read, String server) {
    assertThat(answer.status()).isEqualTo(Status.WIDENED);
    assertThat(answer.range()).isEqualTo(Range.ALL);
    assertThat(answer.missingSources()).containsExactly(server);
    assertThat(answer.result().actOn()).isEqualTo(Basis.REPORTED);
    assertThat(requireNonNull(answer.reported()).middle())
        .isCloseTo(read, within(read / 100 + 1e-9));
  }

  private static Scrape pageOf(String job, String... metrics) {
    Scrape.Builder page = new Scrape.Builder(name -> true);
    for (String metric : metrics) {
      page.add(metric, Labels.of("job", job), 1);
    }
    return page.build();
  }

  /** Does what a daemon does for an exporter that has never answered. */
  private static Feed addUnreadInput(SourceHost server, String job) {
    FeedConfig config = FeedConfig.of(Duration.ZERO).withLabels(Labels.of("job", job));
    Feed feed = server.source().series().addFeed(config);
    feed.claimOnly(new Claim(metric -> false, MetricNames.ANY, Set.of()));
    feed.awaitMetrics(MetricNames.ANY);
    feed.fail();
    return feed;
  }
}
