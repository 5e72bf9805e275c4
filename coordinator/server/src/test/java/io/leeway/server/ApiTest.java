package io.leeway.server;

import static io.leeway.catalog.state.Settings.DEFAULT_ESTIMATE_BUDGET;
import static io.leeway.server.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.leeway.client.Alert;
import io.leeway.client.Answer;
import io.leeway.client.Explanation;
import io.leeway.client.Group;
import io.leeway.client.LeewayClient;
import io.leeway.client.Query;
import io.leeway.client.Ranked;
import io.leeway.client.Settings;
import io.leeway.client.SourcePage;
import io.leeway.coordinator.answer.Reason;
import io.leeway.network.TrafficMeter.Counter;
import io.leeway.server.Http.Reply;
import io.leeway.server.http.HttpApi;
import io.vertx.core.Vertx;
import io.vertx.core.json.JsonObject;
import io.vertx.json.schema.OutputUnit;
import io.vertx.json.schema.SchemaRepository;
import io.vertx.openapi.contract.OpenAPIVersion;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The API of a healthy cluster: two coordinators, a relay, and agents that hold 10, 20 and 30. */
@Timeout(90)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ApiTest implements ClusterMode {
  private Cluster cluster;
  private CoordinatorHost first;
  private CoordinatorHost second;
  private LeewayClient client;
  private Http http;

  @BeforeAll
  void start(@TempDir Path dir) throws Exception {
    cluster = newCluster(dir);
    first = cluster.coordinator("c1");
    second = cluster.coordinator("c2");
    client = cluster.client(first, second);
    http = new Http(second.httpAddress());
    client.putMetric(Cluster.LOAD);
    InetSocketAddress relay = cluster.relay("ams", first).address();
    cluster.agent("s1", relay, 10);
    cluster.agent("s2", relay, 20);
    cluster.agent("s3", relay, 30);
    client.putQuery("total", "sum(load{id=~'s.'}) within 1");
    client.putQuery("worst", "max(load{id=~'s.'}) within 1");
    await(() -> client.answer("total"), seen -> seen.members() == 3 && seen.bounded().isPresent());
    await(() -> http.get("/readyz").status(), status -> status == 200);
    // The fleet is shown as of the last beat's verdict, which comes later than its answers.
    await(client::status, status -> status.sources() == 3);
    await(cluster.client(second)::status, status -> status.sources() == 3);
  }

  @AfterAll
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void aQuestionOfARecordedNameIsRefused() throws Exception {
    client.putQuery(
        "all:load", "sum(load) within 1", Map.of(), Map.of("leeway_rule_file", "a.yml"));
    Http writer = new Http(first.httpAddress());
    await(() -> writer.get("/v1/queries/all:load").status(), status -> status == 200);

    Reply reply = writer.send("POST", "/api/v1/query", "query=sum(all:load) or vector(0)");
    client.deleteQuery("all:load");

    assertThat(reply.text()).contains("all:load is recorded by a rule");
    assertThat(reply.status()).isEqualTo(400);
  }

  @Test
  void aRecordingRuleLeavesAnExportersNameOpenToQuestions() throws Exception {
    assertThat(askWhileRecorded("load").text()).doesNotContain("is recorded by a rule");
  }

  @Test
  void aQuestionOfARecordedNameWithNoColonIsRefused() throws Exception {
    assertThat(askWhileRecorded("all_load").text()).contains("is recorded by a rule");
  }

  private Reply askWhileRecorded(String name) throws Exception {
    client.putQuery(name, "sum(load) within 1", Map.of(), Map.of("leeway_rule_file", "a.yml"));
    try {
      Http writer = new Http(first.httpAddress());
      await(() -> writer.get("/v1/queries/" + name).status(), status -> status == 200);
      return writer.send("POST", "/api/v1/query", "query=sum(" + name + ")");
    } finally {
      client.deleteQuery(name);
    }
  }

  @Test
  void aCoordinatorThatIsStartingSaysSoAsItWouldAnyError() throws Exception {
    try (TimelineHost history = new TimelineHost(cluster.options("starting"), cluster.meter);
        HttpApi starting = new HttpApi(history.timeline(), history, registry -> {})) {
      int port = starting.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null);

      Reply reply = new Http(URI.create("http://127.0.0.1:" + port)).get("/v1/queries/q/answer");

      assertThat(reply.status()).isEqualTo(503);
      assertThat(reply.json().at("/error/code").asText()).isEqualTo("unavailable");
    }
  }

  @Test
  void readinessIsToldToAHeadRequest() throws Exception {
    assertThat(http.send("HEAD", "/readyz", "").status()).isEqualTo(200);
  }

  @Test
  void noParameterOfALongUrlIsDropped() throws Exception {
    String many = "query=total&".repeat(1_100);

    assertThat(http.get("/metrics/queries?" + many + "query=worst").text())
        .contains("_status{query=\"worst\"}");
    assertThat(http.get("/metrics/queries?" + many + "typo=1").status()).isEqualTo(400);
    assertThat(http.get("/api/v1/series?" + "match%5B%5D=a&".repeat(1_025)).text())
        .contains("at most 1024 parameters");
  }

  @Test
  void groupsRankingsAndAlertsReachTheClientAsDescribed() throws Exception {
    client.putQuery("leaders", "topk(2, load{id=~'s.'}) by (site) within 1");
    client.putQuery("over", "sum(load{id=~'s.'}) by (id) > 25");

    Answer leaders =
        await(() -> client.answer("leaders"), seen -> seen.status() == Answer.Status.BOUNDED);
    Answer over =
        await(() -> client.answer("over"), seen -> seen.status() == Answer.Status.BOUNDED);

    assertThat(leaders.groups()).extracting(Group::labels).containsExactly(Map.of("site", "ams"));
    assertThat(leaders.groups().get(0).ranking())
        .extracting(Ranked::source)
        .containsExactly("s3", "s2");
    assertThat(over.alert()).isEqualTo(Alert.FIRING);
    assertThat(over.groups())
        .extracting(Group::alert)
        .containsExactly(Alert.CLEAR, Alert.CLEAR, Alert.FIRING);
    for (String id : List.of("leaders", "over")) {
      assertThat(http.get("/v1/queries/" + id + "/answer").status()).isEqualTo(200);
      client.deleteQuery(id);
    }
  }

  @Test
  void eitherCoordinatorExplainsAQueryThatIsNotRegistered() throws Exception {
    String query = "avg(load{id=~'s.'}) by (site) within 1% every 900ms";
    for (CoordinatorHost host : List.of(first, second)) {
      Explanation explained =
          await(() -> cluster.client(host).explain(query), seen -> seen.measured() == 3);

      assertThat(explained.members()).isEqualTo(3);
      assertThat(explained.groups()).isEqualTo(1);
      assertThat(explained.extraSourceMessagesPerS()).isBetween(1.66, 1.67);
      assertThat(explained.costs())
          .extracting(Explanation.Cost::bound)
          .containsExactly("within 1%", "within 2%", "within 5%", "within 10%");
    }
    assertThat(http.send("POST", "/v1/explain", "{\"query\": \"" + query + "\"}").status())
        .isEqualTo(200);
    assertThat(client.explain("sum(rate(undeclared_total[10s])) within 1").costs()).hasSize(1);
  }

  @Test
  void aMistypedLabelIsWarnedOfAndItsAlertIsNotClear() throws Exception {
    String query = "sum(load{stie='ams'}) > 5";
    String warning = "no source has the label stie; did you mean site?";

    Query put = client.putQuery("typo", query);

    assertThat(put.warnings()).containsExactly(warning);
    assertThat(client.getQuery("typo")).isEqualTo(put);
    assertThat(client.listQueries()).contains(put);
    assertThat(client.explain(query).warnings()).containsExactly(warning);
    assertThat(http.get("/v1/queries/typo").status()).isEqualTo(200);
    assertThat(client.getQuery("total").warnings()).isEmpty();
    assertThat(
            await(() -> client.answer("typo"), seen -> "no_members".equals(seen.reason())).alert())
        .isEqualTo(Alert.UNKNOWN);
    client.deleteQuery("typo");
  }

  @Test
  void aWriteIsReadAtOnceOnTheOtherCoordinator() throws Exception {
    String id = "ops/mean load+é";
    Query put = client.putQuery(id, "avg( load ) within 2");
    LeewayClient other = cluster.client(second);

    assertThat(put.query()).isEqualTo("avg(load) within 2");
    assertThat(other.getQuery(id)).isEqualTo(put);
    assertThat(other.listQueries()).contains(put);
    assertThat(other.deleteQuery(id)).isGreaterThan(put.revision());
    assertThatThrownBy(() -> client.answer(id)).hasMessageContaining("no query is named");
  }

  /** The other coordinator lags by a millisecond at most, so it takes many tries to catch it. */
  @Test
  void aDeletedQueryIsAnsweredNowhere() throws Exception {
    for (int round = 0; round < 100; round++) {
      client.putQuery("fleeting", "sum(load) within 1");
      assertThat(http.get("/v1/queries/fleeting/answer").status()).isEqualTo(200);
      client.deleteQuery("fleeting");
      assertThat(http.get("/v1/queries/fleeting/answer").status()).isEqualTo(404);
    }
  }

  @Test
  void aRetriedWriteDoesNotUndoALaterOne() throws Exception {
    Reply original = put("retried", "sum(load) within 1", "key");
    Reply later = put("retried", "sum(load) within 2", "another key");

    Reply retry = put("retried", "sum(load) within 1", "key");
    assertThat(retry).usingRecursiveComparison().ignoringFields("sequence").isEqualTo(original);
    assertThat(http.get("/v1/queries/retried")).isEqualTo(later);
  }

  @Test
  void aKeyUsedForAnotherWriteDoesNotSwallowIt() throws Exception {
    put("one", "sum(load) within 1", "careless");
    put("two", "sum(load) within 1", "careless");

    assertThat(http.get("/v1/queries/two").status()).isEqualTo(200);
  }

  @Test
  void aFreshAnswerIsAboutNow() throws Exception {
    long askedUs = client.status().nowUs();
    Answer answer = client.freshAnswer("total");

    assertThat(answer.timestampUs()).isGreaterThanOrEqualTo(askedUs);
    assertThat(answer.members()).isEqualTo(3);
  }

  @Test
  void theJavaClientWatchesTheTrueValue() throws Exception {
    BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    client.watch(List.of("total"), answers::add);
    Answer answer = await(answers::take, seen -> seen.bounded().isPresent());

    assertThat(60.0).isBetween(answer.lo(), answer.hi());
  }

  @Test
  void aWatchFollowsAQueryFromBeforeItExistsUntilItIsDeleted() throws Exception {
    try (RawWatch watch = new RawWatch(second.httpAddress(), "?query=brief", 0)) {
      assertThat(watch.next().name()).isEqualTo("heartbeat");
      long revision = client.putQuery("brief", "min(load) within 1").revision();
      assertThat(watch.next("answer").get("revision").asLong()).isEqualTo(revision);
      client.deleteQuery("brief");
      assertThat(watch.next("deleted").get("query").asText()).isEqualTo("brief");
    }
  }

  @Test
  void theHistoryHoldsWhatWasAnswered() throws Exception {
    JsonNode answer =
        await(() -> http.get("/v1/queries/total/answer").json(), seen -> !seen.has("reason"));
    long atUs = answer.get("timestamp_us").asLong();
    JsonNode points =
        http.get("/v1/queries/total/history?from_us=" + atUs + "&until_us=" + atUs).json();

    assertThat(points.get("answers")).hasSize(1);
    assertThat(points.at("/answers/0/hi")).isEqualTo(answer.get("hi"));
  }

  @Test
  void anOperatorSeesTheFleet() {
    SourcePage page = client.listSources(new SourcePage.Filter(false, "ams", 2));

    assertThat(page.total()).isEqualTo(3);
    assertThat(page.sources()).extracting(SourcePage.Source::id).containsExactly("s1", "s2");
    assertThat(client.listSources(new SourcePage.Filter(false, "lhr", 2)).total()).isZero();
    assertThat(client.listMetrics()).containsExactly(Cluster.LOAD);
    assertThat(client.getSettings())
        .isEqualTo(
            new Settings(
                2_000,
                0,
                DEFAULT_ESTIMATE_BUDGET,
                List.of("exported_instance", "instance", "pod"),
                List.of()));
    assertThat(client.status().coordinators()).hasSize(2 + peers());
    assertThat(cluster.meter.total(Counter.COORDINATOR_REPORTS))
        .isGreaterThan(cluster.meter.total(Counter.COORDINATOR_MESSAGES));
  }

  @Test
  void theOwnerOfAZoneShowsItsPoolsFiltersAndTraffic() throws Exception {
    var owning =
        client.status().coordinators().stream()
            .filter(one -> one.zones() == 1)
            .findAny()
            .orElseThrow();
    Http owner = new Http(URI.create("http://" + owning.http()));
    Http other = new Http((owning.id().equals("c1") ? second : first).httpAddress());
    JsonNode sum =
        await(
            () -> owner.get("/v1/queries/total/filters").json(), seen -> seen.get("pools").has(0));

    assertThat(sum.at("/pools/0/members").asInt()).isEqualTo(3);
    assertThat(sum.at("/pools/0/width").asDouble()).isBetween(0.5, 2.0);
    assertThat(owner.get("/v1/queries/worst/filters").json().get("pools")).hasSize(1);
    assertThat(other.get("/v1/queries/total/filters").text())
        .contains("\"members\":3,\"owned_members\":0");
    assertThat(owner.get("/v1/traffic").json().get("sources").asInt()).isEqualTo(3);
    assertThat(other.get("/v1/traffic").json().get("sources").asInt()).isZero();
  }

  @Test
  void queriesAreFoundByTheirGroups() throws Exception {
    client.putQuery("by-server", "max(load) by (id) within 1");
    JsonNode found =
        await(
            () -> http.get("/v1/groups?search=ID%3D+nowhere").json().get("words"),
            seen -> seen.has("by-server"));

    assertThat(found.get("by-server")).map(JsonNode::asText).containsExactly("id=");
    assertThat(found.has("total")).isFalse();
  }

  @Test
  void queriesThatAreNotBoundedAreListed() throws Exception {
    client.putQuery("nobody", "max(load{site='nowhere'}) within 1");
    JsonNode unbounded =
        await(() -> http.get("/v1/unbounded").json(), seen -> !seen.toString().contains("total"));

    assertThat(unbounded.get("unavailable")).map(JsonNode::asText).contains("nobody");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GET    | /v1/queries                  |                                     | 200 | total
          GET    | /v1/queries/worst/answer     |                                     | 200 | worst
          DELETE | /v1/queries/never            |                                     | 200 | revision
          GET    | /v1/metrics                  |                                     | 200 | load
          PUT    | /v1/metrics/load             | {"min":0,"max":1000,"resolution":0.5} | 200 | load
          DELETE | /v1/metrics/never            |                                     | 200 | revision
          DELETE | /v1/metrics/load             |                                     | 409 | total
          PUT    | /v1/metrics/__deleted        | {"min":0,"max":1,"resolution":1}    | 400 | reserved
          PUT    | /v1/settings                 | {"lease_ms":2000,"retire_after_ms":0} | 200 | 2000
          DELETE | /v1/sources/s1/silent-senders |                                    | 200 | s1
          GET    | /v1/sources                  |                                     | 200 | ams
          DELETE | /v1/coordinators/c1/drain    |                                     | 200 | false
          GET    | /v1/status                   |                                     | 200 | c1
          DELETE | /v1/relays?zone=ams&id=never |                                     | 404 | no such relay
          GET    | /v1/openapi.yaml             |                                     | 200 | openapi
          GET    | /                            |                                     | 200 | main.js
          GET    | /console/data/api.js         |                                     | 200 | export
          GET    | /console/lib/uplot.js        |                                     | 200 | uPlot
          GET    | /v1/alerts?limit=5           |                                     | 200 | firing
          GET    | /console/none.js             |                                     | 404 | no such file
          GET    | /console/..%2Fhttp%2Fopenapi.yaml |                                | 404 | not_found
          GET    | /v1/queries/never/filters    |                                     | 404 | register it
          GET    | /healthz                     |                                     | 200 | alive
          GET    | /metrics                     |                                     | 200 | leeway_sources 3
          GET    | /metrics/queries?query=total |                                     | 200 | _status{query="total"}
          GET    | /metrics/queries?share=own   |                                     | 200 | leeway_query_status
          GET    | /metrics/queries?share=half  |                                     | 400 | share must be
          GET    | /api/v1/label/query/values   |                                     | 200 | total
          POST   | /api/v1/labels               |                                     | 200 | __name__
          GET    | /api/v1/labels?limit=1       |                                     | 200 | ["__name__"]
          GET    | /api/v1/metadata             |                                     | 200 | gauge
          POST   | /api/v1/query                | query=1%2B1&time=4                  | 200 | [4.000,"2"]
          POST   | /api/v1/query                | query=1%2B1&note=#&time=4           | 200 | [4.000,"2"]
          POST   | /api/v1/query                | query=sum(leeway_query_hi)          | 400 | only selectors
          POST   | /api/v1/query_range          | query=a&start=0&end=99999&step=1s   | 400 | longer step
          PUT    | /v1/queries/q                | {"query":"sum(load) in 1%"}         | 400 | "column":11
          PUT    | /v1/queries/q                | {"qeury":"sum(load) within 1%"}     | 400 | are [query,
          PUT    | /v1/queries/q                | {"query":7}                         | 400 | as a string
          PUT    | /v1/queries/q                | sum(load) within 1%                 | 400 | not valid JSON
          PUT    | /v1/queries/q                |                                     | 400 | send a JSON object
          PUT    | /v1/queries/a%0Ab            | {"query":"sum(load) within 1%"}     | 400 | printable text
          PUT    | /v1/metrics/m                | {"min":1,"max":0,"resolution":1}    | 400 | below its max
          PUT    | /v1/settings                 | {"lease_ms":2000}                   | 400 | retire_after_ms
          GET    | /v1/queries/total/history?label=a |                                | 400 | NAME=VALUE
          GET    | /v1/watch?querry=total       |                                     | 400 | no parameter
          GET    | /v1/watch?after_us=soon      |                                     | 400 | whole number
          POST   | /v1/watch                    | {"queries":"total"}                 | 400 | list of strings
          GET    | /v1/queries/never/history    |                                     | 404 | register it
          DELETE | /v1/sources/never/silent-senders |                                 | 404 | not_found
          DELETE | /v1/sources/never            |                                     | 404 | not_found
          GET    | /v2/queries                  |                                     | 404 | openapi
          POST   | /v1/queries/q                |                                     | 405 | openapi
          DELETE | /v1/coordinators/c2          |                                     | 409 | conflict
          """)
  void repliesAsDescribed(String method, String path, String body, int status, String part)
      throws Exception {
    Reply reply = http.send(method, path, body == null ? "" : body);

    assertThat(reply.text()).contains(part);
    assertThat(reply.status()).isEqualTo(status);
  }

  @Test
  void refusesAnOverlargeBody() throws Exception {
    assertThat(put("q", " ".repeat(1 << 20), "key").status()).isEqualTo(413);
  }

  @Test
  void theDescriptionIsValidAndComplete() {
    Vertx vertx = Vertx.vertx();
    try {
      JsonObject document = new JsonObject(Description.DOCUMENT.toString());
      SchemaRepository standard = OpenAPIVersion.V3_1.getRepository(vertx, "app://").await();
      OutputUnit verdict = OpenAPIVersion.V3_1.validateContract(vertx, standard, document).await();
      assertThat(verdict.getValid()).as(verdict::toString).isTrue();
    } finally {
      vertx.close().await();
    }
    assertThat(Description.endpoints()).containsExactlyInAnyOrderElementsOf(first.endpoints());
    assertThat(Description.DOCUMENT.at("/components/schemas/Reason/enum"))
        .map(text -> Reason.valueOf(text.asText().toUpperCase(Locale.ROOT)))
        .containsExactlyInAnyOrderElementsOf(Arrays.asList(Reason.values()));
  }

  @Test
  void namesAPortThatIsTaken() {
    InetSocketAddress taken = new InetSocketAddress("127.0.0.1", first.httpAddress().getPort());

    assertThatThrownBy(() -> cluster.coordinator("c3", taken))
        .isInstanceOf(BindException.class)
        .hasMessageContaining("clients on 127.0.0.1:" + taken.getPort());
  }

  private Reply put(String id, String query, String key) throws Exception {
    String body = "{\"query\":\"" + query + "\"}";
    return http.send("PUT", "/v1/queries/" + id, body, "Idempotency-Key", key);
  }

  @Test
  void aValueOutsideItsRangeCountsAndIsReportedToTheOperator(@TempDir Path dir) throws Exception {
    try (Cluster own = newCluster(dir)) {
      CoordinatorHost only = own.coordinator("c1");
      LeewayClient operator = own.client(only);
      operator.putMetric(Cluster.LOAD);
      own.agent("s1", own.relay("ams", only).address(), Double.POSITIVE_INFINITY);
      operator.putQuery("total", "sum(load) within 1");

      await(() -> operator.answer("total"), seen -> "value_too_large".equals(seen.reason()));
      assertThat(await(() -> operator.answer("total").hi(), hi -> hi != null)).isInfinite();
      await(operator::status, status -> !status.outOfRange().isEmpty());
      assertThat(operator.status().outOfRange().get(0).examples()).containsExactly("s1");
      assertThat(new Http(only.httpAddress()).get("/metrics").text())
          .contains("leeway_out_of_range_values 1");
    }
  }
}
