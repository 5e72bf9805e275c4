package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leeway.agent.Agent;
import io.leeway.agent.SourceConfig;
import io.leeway.agent.instrument.LabelledGauge;
import io.leeway.client.Alert;
import io.leeway.client.Answer;
import io.leeway.client.LeewayClient;
import io.leeway.model.query.Metadata;
import io.leeway.relay.host.RelayHost;
import io.leeway.server.alerting.AlertingOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Alerts go from real agents to Debian's Alertmanager, and on to a webhook. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AlertmanagerTest {
  private static final String HOT = "Hot";
  private static final String UNKNOWN = "LeewayAlertUnknown";

  private final Alertmanager alertmanager;
  private final Cluster cluster;

  AlertmanagerTest(@TempDir Path dir) throws Exception {
    alertmanager = new Alertmanager(dir.resolve("alertmanager"));
    cluster = new Cluster(dir.resolve("catalog"), sendingTo(alertmanager));
  }

  @AfterEach
  void close() throws Exception {
    try (alertmanager) {
      cluster.close();
    }
  }

  @Test
  void anAlertPagesOnceAndIsResolvedOnceThoughEveryCoordinatorIsReplaced() throws Exception {
    CoordinatorHost first = cluster.coordinator("c1");
    CoordinatorHost second = cluster.coordinator("c2");
    RelayHost relay = cluster.relay("ams", first);
    LeewayClient client = cluster.client(first, second);
    client.putMetric(Cluster.LOAD);
    cluster.agent("cool", relay.address(), 100);
    Agent hot = cluster.agent("hot", relay.address(), 950);
    client.putQuery(
        HOT,
        "max(load) by (site) > 900 for 4s",
        Map.of("severity", "page"),
        Map.of("summary", "{{ $servers }} in {{ $labels.site }}"));

    JsonNode alert = awaitSummary("hot in ams");
    assertThat(alert.at("/labels/severity").asText()).isEqualTo("page");
    assertThat(alert.at("/labels/site").asText()).isEqualTo("ams");

    // The new one has seen nothing of the alert's window, and never sees it fire.
    CoordinatorHost third = cluster.coordinator("c3");
    LeewayClient ofThird = cluster.client(third);
    await(ofThird::status, status -> status.problem() == null);
    first.close();
    second.close();
    assertThat(alertmanager.told(HOT)).containsExactly("firing");
    hot.gauge(Cluster.LOAD.name()).set(100);

    await(() -> alertmanager.told(HOT), told -> told.size() > 1);
    assertThat(alertmanager.told(HOT)).containsExactly("firing", "resolved");
  }

  /** An end that was only repeated at growing intervals would leave the later revivals open. */
  @Test
  void aPageThatHeldStartsKeepRevivingIsEndedEachTime() throws Exception {
    JsonNode start = fireAndEnd(cluster.coordinator("c1"));

    for (int revival = 0; revival < 5; revival++) {
      alertmanager.post(start);
      await(() -> alertmanager.active(HOT), List::isEmpty);
    }
  }

  @Test
  void aPageThatTheCatalogDoesNotKnowEndsUnlessItIsAnotherClusters() throws Exception {
    CoordinatorHost host = cluster.coordinator("c1");
    LeewayClient client = cluster.client(host);
    ObjectNode ofGoneRule = fireAndEnd(host).deepCopy();
    ofGoneRule.withObject("/labels").put("alertname", "Gone").put("query", "Gone");
    ObjectNode ofStaging =
        ofGoneRule.deepCopy().put("generatorURL", "http://staging/#/queries/Gone");
    ofStaging.withObject("/labels").put("env", "staging");
    // Bug 5151. An alert that was never deleted may be waiting for a restore.
    ObjectNode ofLaterRule = ofGoneRule.deepCopy();
    ofLaterRule.withObject("/labels").put("alertname", "Later").put("query", "Later");
    client.putQuery("Gone", "max(load) > 990");
    client.deleteQuery("Gone");
    alertmanager.post(ofLaterRule);
    alertmanager.post(ofGoneRule);
    alertmanager.post(ofStaging);

    TimeUnit.SECONDS.sleep(55);
    assertThat(alertmanager.active("Gone")).hasSize(2);

    assertThat(await(() -> alertmanager.active("Gone"), active -> active.size() < 2))
        .extracting(page -> page.at("/labels/env").asText())
        .containsExactly("staging");
    assertThat(alertmanager.active("Later")).hasSize(1);
  }

  /** Returns the page as it was while it fired. */
  private JsonNode fireAndEnd(CoordinatorHost host) throws Exception {
    LeewayClient client = cluster.client(host);
    client.putMetric(Cluster.LOAD);
    Agent hot = cluster.agent("hot", cluster.relay("ams", host).address(), 950);
    client.putQuery(HOT, "max(load) > 900");
    JsonNode page = await(() -> alertmanager.active(HOT), active -> !active.isEmpty()).get(0);
    hot.gauge(Cluster.LOAD.name()).set(100);
    await(() -> alertmanager.active(HOT), List::isEmpty);
    return page;
  }

  @Test
  void anAlertThatCannotBeDecidedStaysFiringAndSaysWhoIsMissing() throws Exception {
    CoordinatorHost host = cluster.coordinator("c1");
    RelayHost relay = cluster.relay("ams", host);
    LeewayClient client = cluster.client(host);
    client.putMetric(Cluster.LOAD);
    cluster.agent("cool", relay.address(), 100);
    Agent hot = cluster.agent("hot", relay.address(), 950);
    client.putQuery(HOT, "max(load) > 900", Map.of(), Map.of("summary", "{{ $value }}"));
    await(() -> alertmanager.told(HOT), told -> !told.isEmpty());
    alertmanager.restart();
    await(() -> alertmanager.active(HOT), active -> !active.isEmpty());

    hot.gauge(Cluster.LOAD.name()).set(Double.NaN);

    await(() -> annotations(UNKNOWN, "missing"), List.of("1 of 2: hot")::equals);
    assertThat(alertmanager.active(HOT)).hasSize(1);

    client.deleteQuery(HOT);

    await(() -> alertmanager.told(HOT), told -> told.contains("resolved"));
    await(() -> alertmanager.active(UNKNOWN), List::isEmpty);
  }

  @Test
  void silenceResolvesNoPageEvenAtACoordinatorThatNeverSawItFire() throws Exception {
    CoordinatorHost first = cluster.coordinator("c1");
    LeewayClient client = cluster.client(first);
    Agent hot = fireAndFallSilent(first, client);
    LeewayClient ofSecond = cluster.client(cluster.coordinator("c2"));
    await(ofSecond::status, status -> status.problem() == null);
    first.close();

    await(() -> ofSecond.answer(HOT), AlertmanagerTest::awaitsTheSilentServer);
    assertThat(alertmanager.told(HOT)).containsExactly("firing");
    hot.gauge(Cluster.LOAD.name()).set(100);
    await(() -> alertmanager.told(HOT), told -> told.size() > 1);
    assertThat(alertmanager.told(HOT)).containsExactly("firing", "resolved");
  }

  @Test
  void aPageThatWorseOnesPushOffTheListIsNotResolved() throws Exception {
    CoordinatorHost host = cluster.coordinator("c1");
    RelayHost relay = cluster.relay("ams", host);
    Agent agent = cluster.agent("store", relay.address(), 100);
    LabelledGauge first = agent.instruments().gauge("disk_pct", "disk", "first");
    first.set(91);
    cluster.client(host).putQuery(HOT, "disk_pct > 90", Map.of(), Map.of());
    await(() -> alertmanager.active(HOT), active -> active.size() == 1);

    IntStream.range(0, 100)
        .forEach(disk -> agent.instruments().gauge("disk_pct", "disk", "d" + disk).set(99));
    await(() -> alertmanager.told(HOT), told -> told.size() > 100);
    assertThat(alertmanager.active(HOT)).hasSize(101);

    first.set(50);
    await(() -> alertmanager.active(HOT), active -> active.size() == 100);
  }

  @Test
  void aPageThatIsUnknownComesBackWhenAlertmanagerHasForgottenIt() throws Exception {
    CoordinatorHost first = cluster.coordinator("c1");
    LeewayClient client = cluster.client(first);
    fireAndFallSilent(first, client);
    LeewayClient ofSecond = cluster.client(cluster.coordinator("c2"));
    await(() -> ofSecond.answer(HOT), AlertmanagerTest::awaitsTheSilentServer);

    alertmanager.restart();

    await(() -> annotations(HOT, "waiting_for"), List.of("hot")::equals);
    assertThat(ofSecond.answer(HOT).alert()).isEqualTo(Alert.UNKNOWN);
    assertThat(client.answer(HOT).alert()).isEqualTo(Alert.UNKNOWN);
  }

  @Test
  void aRulesPageFollowsItsServersLabelsAndEndsUnderThemOnceTheServerIsGone() throws Exception {
    CoordinatorHost host = cluster.coordinator("c1");
    RelayHost relay = cluster.relay("ams", host);
    LeewayClient client = cluster.client(host);
    client.putMetric(Cluster.LOAD);
    cluster.agent("cool", relay.address(), 100);
    Agent first = cluster.agent("hot", relay.address(), 950);
    client.putQuery(
        HOT,
        "load > 900 tolerate 1 missing",
        Map.of(),
        Map.of(Metadata.RULE_FILE, "rules.yml", "summary", "{{ $labels }}"));
    awaitSummary("map[instance:hot site:ams]");
    first.close();

    SourceConfig.Builder moved =
        SourceConfig.builder("hot").label("site", "fra").relay(relay.address());
    try (Agent second = Agent.start(moved.gauges("load").maxAge(Duration.ofHours(1)).build())) {
      second.gauge("load").set(950);
      assertThat(awaitSummary("map[instance:hot site:fra]").at("/labels/site").asText())
          .isEqualTo("fra");
    }
    client.retireSource("hot");

    await(() -> alertmanager.active(HOT), List::isEmpty);
  }

  /** Some server is always rebooting, and others are replaced far faster than 1% a minute. */
  @Test
  void inALivingFleetARatiosPageEndsWithItsTroubleAndOutlastsItsServerAndEveryRestart()
      throws Exception {
    CoordinatorHost first = cluster.coordinator("c1");
    RelayHost relay = cluster.relay("ams", first);
    LeewayClient client = cluster.client(first);
    client.putMetric(Cluster.LOAD);
    LivingFleet fleet = new LivingFleet(cluster, relay.address(), client);
    client.putQuery(
        HOT,
        "sum(avg_over_time(failed[6s])) / sum(avg_over_time(served[6s])) > 0.02 tolerate 50% missing");
    fleet.liveUntil(
        () -> client.answer(HOT).alert() == Alert.CLEAR && client.answer(HOT).missing() > 1);
    fleet.failuresOfCulprit().set(100);
    fleet.liveUntil(() -> annotations(HOT, "servers").toString().contains("culprit"));
    fleet.live(5);

    fleet.failuresOfCulprit().set(0);
    long windowCleanNs = System.nanoTime() + Duration.ofSeconds(6).toNanos();
    fleet.liveUntil(() -> alertmanager.told(HOT).size() > 1);
    assertThat(Duration.ofNanos(System.nanoTime() - windowCleanNs))
        .isLessThan(Duration.ofSeconds(10));
    assertThat(alertmanager.told(HOT)).containsExactly("firing", "resolved");

    fleet.failuresOfCulprit().set(100);
    fleet.liveUntil(() -> alertmanager.told(HOT).size() > 2);
    fleet.killCulprit();
    fleet.live(5);
    LeewayClient ofSecond = cluster.client(cluster.coordinator("c2"));
    await(ofSecond::status, status -> status.problem() == null);
    first.close();
    alertmanager.restart();

    await(() -> ofSecond.answer(HOT), now -> now.actOn() != null);
    await(() -> annotations(HOT, "waiting_for").toString(), names -> names.contains("culprit"));
    assertThat(ofSecond.answer(HOT).alert()).isEqualTo(Alert.UNKNOWN);
    assertThat(alertmanager.told(HOT)).containsOnlyOnce("resolved");
  }

  /** Makes a tolerant alert fire, and then silences the server at fault, which it returns. */
  private Agent fireAndFallSilent(CoordinatorHost host, LeewayClient client) throws Exception {
    RelayHost relay = cluster.relay("ams", host);
    client.putMetric(Cluster.LOAD);
    cluster.agent("cool", relay.address(), 100);
    cluster.agent("dead", relay.address(), Double.NaN);
    Agent hot = cluster.agent("hot", relay.address(), 950);
    client.putQuery(HOT, "max(load) > 900 tolerate 2 missing", Map.of(), Map.of());
    await(() -> annotations(HOT, "missing"), List.of("1 of 3: dead")::equals);

    hot.gauge(Cluster.LOAD.name()).clear();
    await(() -> client.answer(HOT), AlertmanagerTest::awaitsTheSilentServer);
    return hot;
  }

  private static boolean awaitsTheSilentServer(Answer answer) {
    return answer.missing() == 2 && answer.actOn() != null && answer.alert() == Alert.UNKNOWN;
  }

  private JsonNode awaitSummary(String summary) throws Exception {
    await(() -> annotations(HOT, "summary"), List.of(summary)::equals);
    return alertmanager.active(HOT).get(0);
  }

  private List<String> annotations(String alert, String name) {
    return alertmanager.active(alert).stream()
        .map(active -> active.get("annotations").path(name).asText())
        .toList();
  }

  private static AlertingOptions sendingTo(Alertmanager alertmanager) {
    return new AlertingOptions(List.of(alertmanager.url()), Map.of(), Duration.ofSeconds(2));
  }
}
