package io.leeway.server;

import static io.leeway.server.Cluster.LOAD;
import static io.leeway.server.Cluster.await;
import static io.leeway.server.SecureCluster.ZONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.Agent;
import io.leeway.agent.SourceConfig;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.Scrape.Family;
import io.leeway.client.Answer;
import io.leeway.client.Interval;
import io.leeway.client.Inventory;
import io.leeway.client.Metric;
import io.leeway.protocol.time.Clock;
import io.leeway.security.Identity.Pin;
import io.leeway.server.alerting.AlertingOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;

/** A valid key or join token is misused, against a real relay and a real coordinator. */
@ResourceLock(SecureCluster.LOCK)
class StolenCredentialTest {
  private static final int FIRST_IDEOGRAPH = 0x4E00;

  @TempDir Path dir;

  @Test
  void aSeriesWithThousandsOfLabelsIsUnknownAndDelaysNoOtherAlert() throws Exception {
    Map<String, String> thousands = new HashMap<>();
    for (int label = 0; label < 3_000; label++) {
      thousands.put(Character.toString(FIRST_IDEOGRAPH + label), "x");
    }
    Family family = Family.of(List.of(Labels.of(thousands)), new double[] {99});
    Scrape unchecked = new Scrape(Map.of("disk_pct", family));
    List<Feed> feeds = new ArrayList<>();
    try (Alertmanager alertmanager = new Alertmanager(dir.resolve("alertmanager"));
        SecureCluster cluster = new SecureCluster(dir, sendingTo(alertmanager))) {
      cluster.own(
          Agent.start(
              cluster.config("hostile", cluster.relay.address()).build(),
              store -> feeds.add(store.addFeed(FeedConfig.of(Duration.ofHours(1))))));
      cluster.start(cluster.config("hot", cluster.relay.address()), 950);
      cluster.admin.putQuery("Disk", "disk_pct > 90");

      Answer disk =
          await(
              () -> {
                feeds.get(0).publish(unchecked, Clock.SYSTEM.monotonicUs());
                return cluster.admin.answer("Disk");
              },
              answer -> "over_limit".equals(answer.reason()));
      cluster.admin.putQuery("Hot", "max(load) > 900");

      assertThat(disk.missingSources()).contains("hostile");
      await(() -> alertmanager.told("Hot"), List.of("firing")::equals);
    }
  }

  @Test
  void aJoinTokenCannotEnrolAServerThatTheInventoryExpectsBeyondItsPins() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.admin.putQuery("lon", "sum(load{site=\"lon\"}) within 1");
      cluster.admin.putQuery("here", "sum(load{site=\"%s\"}) within 1".formatted(ZONE));
      Agent early = join(cluster, "lon-2", 100);
      await(early::isEnrolled, Boolean::booleanValue);
      String targets =
          """
          [{"targets": ["lon-1", "lon-2"], "labels": {"site": "lon"}},
           {"targets": ["own-1"], "labels": {"site": "%s", "rack": "r7"}},
           {"targets": ["own-2"]}]
          """;
      cluster
          .admin
          .fleet()
          .loadInventory(new Inventory(targets.formatted(ZONE), null), Inventory.LargeChange.FORCE);

      // The load warns of the id that was taken before it, and so an operator retires that one.
      cluster.admin.retireSource("lon-2");
      join(cluster, "lon-1", 100);
      join(cluster, "own-1", 1);
      join(cluster, "own-2", 2);
      Answer first = await(() -> cluster.admin.answer("here"), StolenCredentialTest::isOfOwnTwo);

      await(
          () -> cluster.admin.answer("here"),
          later -> isOfOwnTwo(later) && later.timestampUs() > first.timestampUs());
      assertThat(cluster.admin.answer("lon").missingSources()).containsExactly("lon-1", "lon-2");
    }
  }

  @Test
  void aServerWithForbiddenLabelsIsMissedOnlyUnderAllowedOnes() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.admin.putQuery("all", "sum(load) within 1");
      cluster.admin.putQuery("lon", "sum(load{site=\"lon\"}) within 1");
      join(cluster, "own", 1);
      Agent stray = startWithKey(cluster, "stray", "lon");

      await(
          () -> cluster.admin.answer("all"),
          all -> all.members() == 2 && all.missingSources().equals(List.of("stray")));
      assertThat(cluster.admin.answer("all").reason()).isEqualTo("not_enrolled");
      assertThat(cluster.admin.answer("lon").members()).isZero();
      await(
          cluster.admin::status,
          now ->
              now.warnings().stream()
                  .anyMatch(line -> line.matches("stray is missing .* pins .*")));

      stray.close();
      startWithKey(cluster, "stray", ZONE);
      await(
          () -> cluster.admin.answer("all"),
          all -> all.members() == 2 && all.bounded().filter(sum -> sum.hi() >= 101).isPresent());
    }
  }

  @Test
  void anEnrolledServerThatTakesForbiddenLabelsIsMissedUntilItIsCorrected() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.admin.putQuery("all", "sum(load) within 1");
      join(cluster, "own", 1);
      Agent first = startWithKey(cluster, "stray", ZONE);
      awaitBoundedOverTwo(cluster);

      first.close();
      Agent second = startWithKey(cluster, "stray", "lon");
      Answer missed =
          await(
              () -> cluster.admin.answer("all"),
              all -> all.members() == 2 && all.missingSources().equals(List.of("stray")));
      assertThat(missed.reason()).isEqualTo("value_unknown");
      await(
          cluster.admin::status,
          now ->
              now.warnings().stream()
                  .anyMatch(line -> line.matches("stray is missing .* pins .*")));

      second.close();
      startWithKey(cluster, "stray", ZONE);
      awaitBoundedOverTwo(cluster);
    }
  }

  @Test
  void pinsDoNotKeepOutAListedServerForALabelThatOnlyItsFormerAgentGaveIt() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      Agent first = startWithKey(cluster, "moved", ZONE);
      await(first::isEnrolled, Boolean::booleanValue);
      Inventory listed = new Inventory("[{\"targets\": [\"moved\"]}]", null);
      cluster.admin.fleet().loadInventory(listed, Inventory.LargeChange.FORCE);
      first.close();
      cluster.admin.retireSource("moved");

      cluster.authority.issueRelay(ZONE, List.of(new Pin("site", "renamed")));

      await(startWithKey(cluster, "moved", "renamed")::isEnrolled, Boolean::booleanValue);
    }
  }

  @Test
  void aServerWhoseLabelsThePinsNoLongerAllowStaysAMemberThroughATwin() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.admin.putQuery("all", "sum(load{site=\"%s\"}) within 1".formatted(ZONE));
      cluster.admin.putQuery("renamed", "sum(load{site=\"renamed\"}) within 1");
      join(cluster, "own", 1);
      Agent first = startWithKey(cluster, "old", ZONE);
      awaitBoundedOverTwo(cluster);
      cluster.authority.issueRelay(ZONE, List.of(new Pin("site", "renamed")));
      Agent twin = startWithKey(cluster, "old", "renamed");
      Answer doubted = await(() -> cluster.admin.answer("renamed"), sum -> sum.missing() > 0);
      long untilUs = doubted.timestampUs() + 8_000_000;
      await(() -> answerOverTwo(cluster), sum -> sum.timestampUs() > untilUs);
      assertThat(List.of(first.isReady(), twin.isReady())).containsExactly(true, false);

      twin.close();
      await(() -> answerOverTwo(cluster), sum -> sum.bounded().isPresent());
    }
  }

  @Test
  void newPinsTakeNoServerOutOfTheQueriesOfItsOwnLabels() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.admin.putQuery("all", "sum(load{site=\"%s\"}) within 1".formatted(ZONE));
      cluster.admin.putMetric(new Metric("extra", "", 0, 10, 1));
      join(cluster, "own", 1);
      Agent first = startWithKey(cluster, "old", ZONE);
      awaitBoundedOverTwo(cluster);
      cluster.authority.issueRelay(ZONE, List.of(new Pin("site", "renamed")));
      await(startWithKey(cluster, "new", "renamed")::isEnrolled, Boolean::booleanValue);

      first.close();
      Agent second =
          cluster.own(Agent.start(configOf(cluster, "old", ZONE).gauges("extra").build()));
      second.gauge(LOAD.name()).set(100);
      second.gauge("extra").set(5);

      cluster.admin.putQuery("extra", "sum(extra) within 1");
      Answer extra =
          await(
              () -> cluster.admin.answer("extra"),
              sum -> sum.bounded().filter(value -> value.hi() >= 5).isPresent());
      Answer all =
          await(
              () -> cluster.admin.answer("all"),
              sum -> sum.timestampUs() >= extra.timestampUs() && sum.bounded().isPresent());
      assertThat(all.members()).isEqualTo(2);

      second.close();
      startWithKey(cluster, "old", "lon");
      await(
          cluster.admin::status,
          now ->
              now.warnings().stream().anyMatch(line -> line.matches("old is missing .* pins .*")));
    }
  }

  private static Answer answerOverTwo(SecureCluster cluster) {
    Answer all = cluster.admin.answer("all");
    assertThat(all.members() == 2 || all.status() == Answer.Status.UNAVAILABLE)
        .as("%s", all)
        .isTrue();
    return all;
  }

  private static void awaitBoundedOverTwo(SecureCluster cluster) throws Exception {
    await(
        () -> cluster.admin.answer("all"),
        all -> all.members() == 2 && all.bounded().filter(sum -> sum.hi() >= 101).isPresent());
  }

  /** The two that are refused are missing where they claim to be, and their values are unheard. */
  private static boolean isOfOwnTwo(Answer answer) {
    Interval reported = answer.reported();

    return answer.members() == 4
        && answer.missingSources().equals(List.of("lon-1", "lon-2"))
        && reported != null
        && reported.hi() < 100;
  }

  private static Agent startWithKey(SecureCluster cluster, String id, String site)
      throws IOException {
    Agent agent = cluster.own(Agent.start(configOf(cluster, id, site).build()));
    agent.gauge(LOAD.name()).set(100);
    return agent;
  }

  private static SourceConfig.Builder configOf(SecureCluster cluster, String id, String site)
      throws IOException {
    return SourceConfig.builder(id)
        .keyFile(cluster.authority.issueSource(ZONE, id))
        .label("site", site)
        .relay(cluster.relay.address())
        .gauges(LOAD.name());
  }

  private Agent join(SecureCluster cluster, String id, double load) throws IOException {
    Instant expiresAt = Instant.now().plus(Duration.ofHours(1));
    Path token = dir.resolve(id + ".token");
    Files.writeString(token, cluster.authority.issueJoinToken(ZONE, expiresAt, null).text());
    SourceConfig.Builder config =
        SourceConfig.builder(id)
            .keyFile(dir.resolve(id + ".key"), token)
            .label("site", ZONE)
            .relay(cluster.relay.address())
            .gauges(LOAD.name());
    Agent agent = cluster.own(Agent.start(config.build()));
    agent.gauge(LOAD.name()).set(load);
    return agent;
  }

  private static AlertingOptions sendingTo(Alertmanager alertmanager) {
    return new AlertingOptions(List.of(alertmanager.url()), Map.of(), Duration.ofMinutes(1));
  }
}
