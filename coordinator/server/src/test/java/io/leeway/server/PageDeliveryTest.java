package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leeway.agent.Agent;
import io.leeway.catalog.zookeeper.CatalogMember;
import io.leeway.client.Alert;
import io.leeway.client.LeewayClient;
import io.leeway.relay.host.RelayHost;
import io.leeway.server.alerting.AlertingOptions;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Pages go from real agents to an Alertmanager that is down, slow or shared. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PageDeliveryTest {
  private static final String HOT = "Hot";
  private static final String TOLERANT = "max(load) > 900 tolerate 1 missing";

  private final FakeAlertmanager alertmanager = new FakeAlertmanager();
  private final Path dir;
  private final Cluster cluster;

  PageDeliveryTest(@TempDir Path dir) throws Exception {
    this.dir = dir;
    cluster = new Cluster(dir.resolve("production"), options(Map.of()));
  }

  /** A cluster's coordinator and client, and its server that is at fault. */
  private record Incident(CoordinatorHost host, LeewayClient client, Agent hot) {
    void setLoad(double load, Alert expected) throws Exception {
      hot.gauge(Cluster.LOAD.name()).set(load);
      await(() -> client.answer(HOT).alert(), expected::equals);
    }
  }

  @AfterEach
  void close() throws Exception {
    alertmanager.close();
    cluster.close();
  }

  @Test
  void aPageWhoseServerFellSilentWhileAlertmanagerWasDownIsSentAndEnds() throws Exception {
    alertmanager.isDown = true;
    Incident incident = fire(cluster);
    incident.setLoad(Double.NaN, Alert.UNKNOWN);

    alertmanager.isDown = false;

    await(() -> alertmanager.active(HOT), active -> !active.isEmpty());
    assertThat(alertmanager.active(HOT).get(0).at("/annotations/waiting_for").asText())
        .isEqualTo("hot");
    incident.setLoad(100, Alert.CLEAR);
    await(() -> alertmanager.active(HOT), List::isEmpty);
  }

  @ParameterizedTest
  @ValueSource(ints = {429, 503})
  void aPageStartsAndEndsThoughEveryOtherRequestIsTurnedAway(int status) throws Exception {
    alertmanager.everyOtherStatus = status;
    Incident incident = fire(cluster);
    await(() -> alertmanager.active(HOT), active -> !active.isEmpty());

    incident.setLoad(100, Alert.CLEAR);
    await(() -> alertmanager.active(HOT), List::isEmpty);
  }

  @Test
  void aPageThatIsRefusedHoldsUpNoOther() throws Exception {
    alertmanager.refusedName = "Refused";
    alertmanager.isDown = true;
    Incident incident = fire(cluster);
    incident.client().putQuery("Refused", TOLERANT);
    await(() -> incident.client().answer("Refused").alert(), Alert.FIRING::equals);

    alertmanager.isDown = false;
    await(() -> alertmanager.active(HOT), active -> !active.isEmpty());
    incident.setLoad(100, Alert.CLEAR);
    await(() -> alertmanager.active(HOT), List::isEmpty);
    await(incident.client()::status, status -> status.problems().toString().contains("413"));
  }

  @Test
  void anAlertThatFiresOverNoMembersHasAPageUntilItIsClear() throws Exception {
    CoordinatorHost host = cluster.coordinator("c1");
    LeewayClient client = cluster.client(host);
    client.putMetric(Cluster.LOAD);
    client.putQuery("Dark", "(sum(load{instance=~'hot|cool'}) or vector(0)) < 5");
    client.putQuery("Absent", "absent(load{instance=~'hot|cool'})");
    await(() -> alertmanager.active("Dark"), active -> !active.isEmpty());
    await(() -> alertmanager.active("Absent"), active -> !active.isEmpty());

    cluster.agent("hot", cluster.relay("ams", host).address(), 950);

    await(() -> alertmanager.active("Dark"), List::isEmpty);
    await(() -> alertmanager.active("Absent"), List::isEmpty);
  }

  @Test
  void theStatusIsUnhealthyWhilePagesCannotBeDelivered() throws Exception {
    alertmanager.isDown = true;
    LeewayClient client = cluster.client(cluster.coordinator("c1"));
    String problem =
        "coordinator c1 cannot deliver pages to " + alertmanager.url() + ": it replied 503";
    await(
        client::status,
        status -> !status.healthy() && status.problems().toString().contains(problem));

    alertmanager.isDown = false;
    await(client::status, status -> status.healthy());
  }

  @Test
  void serversAtFaultAreNamedAndCountedWithoutAnAlertmanager() throws Exception {
    try (Cluster alone = new Cluster(dir.resolve("alone"), AlertingOptions.NONE)) {
      CoordinatorHost host = alone.coordinator("c1");
      RelayHost relay = alone.relay("ams", host);
      LeewayClient client = alone.client(host);
      client.putMetric(Cluster.LOAD);
      for (int index = 0; index < 13; index++) {
        Agent agent = alone.agent("s" + index, relay.address(), index == 0 ? 100 : 950);
        agent.instruments().gauge("serving", "job", "web").set(index == 0 ? 0 : 1);
        for (int disk = 0; disk < 10; disk++) {
          agent.instruments().gauge("disk_pct", "disk", "d" + disk).set(99);
        }
      }
      client.putQuery("Gauges", "max(load) > 900");
      client.putQuery("Series", "max by (site) (disk_pct) > 90");
      client.putQuery("Each", "disk_pct > 90");
      client.putQuery("TooFew", "count by (site) (serving == 1) < 13");

      await(
          () -> listed(host, "Gauges"),
          alert -> alert.path("servers").size() == 10 && alert.path("servers_total").asInt() == 12);
      await(() -> listed(host, "Series"), alert -> alert.path("servers_total").asInt() == 13);
      await(() -> listed(host, "Each"), alert -> alert.path("groups_total").asInt() == 130);
      await(
          () -> listed(host, "TooFew"),
          alert -> alert.path("servers").toString().equals("[\"s0\"]"));
    }
  }

  @Test
  void anAverageDoesNotBlameAllItsMembers() throws Exception {
    try (Cluster alone = new Cluster(dir.resolve("alone"), AlertingOptions.NONE)) {
      CoordinatorHost host = alone.coordinator("c1");
      RelayHost relay = alone.relay("ams", host);
      LeewayClient client = alone.client(host);
      client.putMetric(Cluster.LOAD);
      for (int index = 0; index < 13; index++) {
        alone.agent("s" + index, relay.address(), index < 2 ? 100 : 950);
      }
      client.putQuery("Mean", "avg(load) > 500");

      await(() -> listed(host, "Mean"), alert -> alert.path("servers").size() == 10);
      assertThat(listed(host, "Mean").has("servers_total")).isFalse();
    }
  }

  @Test
  void aCountThatFallsBecauseAServerHasDiedNamesThatServerAlone() throws Exception {
    Incident incident = fire(cluster);
    incident.client().putQuery("TooFew", "count by (site) (load > 1) < 2 tolerate 1 missing");
    incident.setLoad(Double.NaN, Alert.UNKNOWN);

    await(() -> alertmanager.active("TooFew").toString(), page -> page.contains("\"servers\""));
    assertThat(alertmanager.active("TooFew").get(0).at("/annotations/servers").asText())
        .isEqualTo("hot");
  }

  @Test
  void aPostThatStallsStartsNoPageFromAnAnswerThatHasExpired() throws Exception {
    Incident incident = fire(cluster);
    // A page is rightly posted again when its servers are named.
    await(
        () -> alertmanager.active(HOT),
        active -> active.stream().anyMatch(page -> page.get("annotations").has("servers")));
    alertmanager.postsResume = new CompletableFuture<>();
    incident.client().putQuery("Other", "max(load) > 1");
    await(() -> alertmanager.isStalled, stalled -> stalled);
    incident.setLoad(100, Alert.CLEAR);
    long starts = alertmanager.starts(HOT);

    alertmanager.postsResume.complete(null);

    await(() -> alertmanager.active(HOT), List::isEmpty);
    assertThat(alertmanager.starts(HOT)).isEqualTo(starts);
  }

  @Test
  void aBriefFiringReachesAnAlertmanagerThatIsSlow() throws Exception {
    CoordinatorHost host = cluster.coordinator("c1");
    LeewayClient client = cluster.client(host);
    client.putMetric(Cluster.LOAD);
    Agent hot = cluster.agent("hot", cluster.relay("ams", host).address(), 100);
    Incident incident = new Incident(host, client, hot);
    client.putQuery(HOT, "max(load) > 900 every 200ms");
    incident.setLoad(100, Alert.CLEAR);
    alertmanager.postsResume = new CompletableFuture<>();
    client.putQuery("Other", "max(load) > 1 every 200ms");
    await(() -> alertmanager.isStalled, stalled -> stalled);
    incident.setLoad(950, Alert.FIRING);
    incident.setLoad(100, Alert.CLEAR);

    alertmanager.postsResume.complete(null);

    await(() -> alertmanager.active("Other"), active -> !active.isEmpty());
    await(() -> alertmanager.starts(HOT), starts -> starts > 0);
    await(() -> alertmanager.active(HOT), List::isEmpty);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPageThatALateStartRevivesEndsThoughEveryCoordinatorHasRestarted(boolean refusesReads)
      throws Exception {
    alertmanager.refusesReads = refusesReads;
    Incident incident = fire(cluster);
    JsonNode start = await(() -> alertmanager.active(HOT), active -> !active.isEmpty()).get(0);
    incident.setLoad(100, Alert.CLEAR);
    await(() -> alertmanager.active(HOT), List::isEmpty);
    // One thread sends both, so the catalog knows of the end's delivery before this page is sent.
    incident.client().putQuery("Other", "max(load) > 1");
    await(() -> alertmanager.active("Other"), active -> !active.isEmpty());

    incident.host().close();
    alertmanager.take(start);
    cluster.coordinator("c1");

    await(() -> alertmanager.active(HOT), List::isEmpty);
  }

  @Test
  void anEndThatArrivesLateLeavesTheNextPageOpen() throws Exception {
    alertmanager.timesOutOnEnds = true;
    fireEndAndFireAgain();

    assertThat(alertmanager.activeAfterLateEnds(HOT)).isNotEmpty();
  }

  /** The sender cannot know of the copy, and Alertmanager obeys it whatever its dates are. */
  @Test
  void aPageThatACopyOfAnAcknowledgedEndClosesIsSoonOpenAgain() throws Exception {
    fireEndAndFireAgain();

    assertThat(alertmanager.activeAfterLateEnds(HOT)).isEmpty();
    long closedNs = System.nanoTime();

    await(() -> alertmanager.active(HOT), active -> !active.isEmpty());
    assertThat(Duration.ofNanos(System.nanoTime() - closedNs)).isLessThan(Duration.ofSeconds(10));
  }

  @Test
  @ExpectedToFail(
      "An assumption (405): a page keeps its labels after an acknowledged end, so a copy of that end closes it")
  void aCopyOfAnAcknowledgedEndClosesNoLaterPage() throws Exception {
    fireEndAndFireAgain();

    assertThat(alertmanager.activeAfterLateEnds(HOT)).isNotEmpty();
  }

  @Test
  @ExpectedToFail(
      "An assumption (1613): a start that arrives after its page's end revives the page, until a coordinator runs")
  void aLateStartRevivesNoPage() throws Exception {
    Incident incident = fire(cluster);
    JsonNode start = await(() -> alertmanager.active(HOT), active -> !active.isEmpty()).get(0);
    incident.setLoad(100, Alert.CLEAR);
    await(() -> alertmanager.active(HOT), List::isEmpty);
    incident.host().close();

    alertmanager.take(start);

    assertThat(alertmanager.active(HOT)).isEmpty();
  }

  private void fireEndAndFireAgain() throws Exception {
    Incident incident = fire(cluster);
    await(() -> alertmanager.active(HOT), active -> !active.isEmpty());
    incident.setLoad(100, Alert.CLEAR);
    await(() -> alertmanager.active(HOT), List::isEmpty);
    incident.setLoad(950, Alert.FIRING);
    await(() -> alertmanager.active(HOT), active -> !active.isEmpty());
  }

  @Test
  void aClusterEndsNoPageOfOneThatHasItsLabelsAndMore() throws Exception {
    Map<String, String> labels = Map.of("monitor", "leeway", "env", "staging");
    Incident production = fire(cluster);
    try (Cluster staging = new Cluster(dir.resolve("staging"), options(labels))) {
      fire(staging);
      await(() -> alertmanager.active(HOT), active -> active.size() == 2);
    }

    production.setLoad(100, Alert.CLEAR);

    await(() -> alertmanager.active(HOT), active -> active.size() < 2);
    assertThat(alertmanager.active(HOT))
        .extracting(page -> page.at("/labels/env").asText())
        .containsExactly("staging");
  }

  @Test
  void aCoordinatorThatCannotLoadTheCatalogDoesNotSayThatAllIsClear() throws Exception {
    CoordinatorHost host = cluster.coordinator("c1", "127.0.0.1:1");

    for (String path : List.of("/v1/alerts", "/v1/unbounded")) {
      assertThat(statusOf(host, path)).as(path).isEqualTo(503);
    }
    await(() -> alertmanager.active("LeewayCoordinatorCannotDecide"), all -> !all.isEmpty());
  }

  @Test
  void aCoordinatorThatIsCutOffDoesNotSayThatThereAreNoAlerts() throws Exception {
    CoordinatorHost host = cluster.coordinator("c1");
    cluster.client(host).putMetric(Cluster.LOAD);
    assertThat(statusOf(host, "/v1/alerts")).isEqualTo(200);

    cluster.closeCatalogWithACoordinatorDown(host);

    assertThat(statusOf(host, "/v1/alerts")).isEqualTo(503);
  }

  @Test
  void aPageThatIsAboutToLapseIsRenewedWithoutTheCatalog() throws Exception {
    Incident incident = fire(cluster);
    BooleanSupplier isRenewed = letThePageAge();

    cluster.closeCatalogWithACoordinatorDown(incident.host());

    await(isRenewed::getAsBoolean, renewed -> renewed);
  }

  @Test
  void aCoordinatorThatStartsWithoutTheCatalogRenewsAPage() throws Exception {
    Incident incident = fire(cluster);
    await(() -> alertmanager.active(HOT), active -> !active.isEmpty());
    incident.host().close();
    BooleanSupplier isRenewed = letThePageAge();

    cluster.coordinator("c1", "127.0.0.1:1");
    await(() -> alertmanager.starts("LeewayCoordinatorCannotDecide"), starts -> starts > 1);

    assertThat(isRenewed.getAsBoolean()).isTrue();
  }

  @Test
  void aPageThatTheCatalogLacksOutlastsItsCoordinator() throws Exception {
    Incident incident = fire(cluster);
    await(() -> alertmanager.active(HOT), active -> !active.isEmpty());
    incident.setLoad(100, Alert.CLEAR);
    await(() -> alertmanager.active(HOT), List::isEmpty);
    cluster.catalog.close();
    incident.hot().gauge(Cluster.LOAD.name()).set(950);
    await(() -> alertmanager.active(HOT), active -> !active.isEmpty());
    Path saved = cluster.stateDir("c1").resolve("pages");
    assertThat(saved).exists();
    incident.hot().gauge(Cluster.LOAD.name()).set(Double.NaN);
    incident.host().close();

    cluster.own(CatalogMember.start(cluster.catalogConfig));
    long starts = alertmanager.starts(HOT);
    CoordinatorHost next = cluster.coordinator("c1");
    cluster.agent("cool", cluster.relay("ams", next).address(), 100);

    await(() -> Files.exists(saved), exists -> !exists);
    await(() -> alertmanager.starts(HOT), later -> later > starts);
    assertThat(alertmanager.active(HOT)).hasSize(1);
  }

  /** Shows the page as about to lapse, and tells whether it has been posted since that was read. */
  private BooleanSupplier letThePageAge() throws Exception {
    ObjectNode page =
        await(() -> alertmanager.active(HOT), active -> !active.isEmpty()).get(0).deepCopy();
    page.put("endsAt", Instant.now().plus(Duration.ofHours(1)).toString());
    AtomicLong startsBefore = new AtomicLong(Long.MAX_VALUE);
    alertmanager.reading =
        () -> {
          startsBefore.compareAndSet(Long.MAX_VALUE, alertmanager.starts(HOT));
          return List.of(page);
        };
    return () -> alertmanager.starts(HOT) > startsBefore.get();
  }

  private static JsonNode listed(CoordinatorHost host, String alert) throws IOException {
    try (InputStream reply =
        host.httpAddress().resolve("/v1/alerts?search=" + alert).toURL().openStream()) {
      return Http.JSON.readTree(reply).at("/alerts/0");
    }
  }

  private static int statusOf(CoordinatorHost host, String path) throws IOException {
    URL url = host.httpAddress().resolve(path).toURL();
    return ((HttpURLConnection) url.openConnection()).getResponseCode();
  }

  private static Incident fire(Cluster in) throws Exception {
    CoordinatorHost host = in.coordinator("c1");
    RelayHost relay = in.relay("ams", host);
    LeewayClient client = in.client(host);
    client.putMetric(Cluster.LOAD);
    in.agent("cool", relay.address(), 100);
    Agent hot = in.agent("hot", relay.address(), 950);
    client.putQuery(HOT, TOLERANT);
    await(() -> client.answer(HOT), now -> now.members() == 2 && now.alert() == Alert.FIRING);
    return new Incident(host, client, hot);
  }

  private AlertingOptions options(Map<String, String> labels) {
    return new AlertingOptions(List.of(alertmanager.url()), labels, Duration.ofSeconds(1));
  }
}
