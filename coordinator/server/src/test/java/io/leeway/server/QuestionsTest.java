package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import io.leeway.agent.Agent;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.client.Asked;
import io.leeway.client.LeewayClient;
import io.leeway.relay.host.RelayHost;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One-off questions, as users of the API, of a client and of Grafana ask them. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class QuestionsTest implements ClusterMode {
  private static final List<String> MANY_METRICS =
      IntStream.range(0, 700).mapToObj(i -> "a_metric_with_a_long_name_" + i).toList();

  private final ScheduledExecutorService exporters = Executors.newSingleThreadScheduledExecutor();
  private Cluster cluster;
  private LeewayClient client;
  private Http http;

  @BeforeAll
  void start(@TempDir Path dir) throws Exception {
    cluster = newCluster(dir);
    CoordinatorHost host = cluster.coordinator("c1");
    RelayHost relay = cluster.builtInRelay("ams", host);
    client = cluster.client(host);
    http = new Http(host.httpAddress());
    client.putMetric(Cluster.LOAD);
    client.putQuery("busy", "sum(load) > 5 tolerate 1 missing");
    export(cluster.agent("web.1", relay.address(), 10), 1);
    export(cluster.agent("web.2", relay.address(), 20), 2);
    Agent dead = cluster.agent("dead", relay.address(), 30);
    export(dead, 3);
    await(() -> client.answer("busy"), answer -> answer.members() == 3 && answer.missing() == 0);
    dead.close();
    await(() -> client.answer("busy"), answer -> answer.missing() == 1);
  }

  @AfterAll
  void stop() throws Exception {
    exporters.shutdownNow();
    cluster.close();
  }

  @Test
  void aQuestionNeedsNoBoundAndNamesWhoIsMissing() throws Exception {
    Asked asked = await(() -> client.ask("sum(free)"), it -> it.answer().usable().isPresent());

    assertThat(asked.question()).isEqualTo("sum(free) within 1% tolerate 5% or 1 missing");
    assertThat(asked.answer().missingSources()).containsExactly("dead");
    assertThat(330.0)
        .isBetween(
            asked.answer().usable().orElseThrow().lo(), asked.answer().usable().orElseThrow().hi());
    assertThat(client.ask("sum(free) tolerate 0 missing").answer().usable()).isEmpty();
  }

  @Test
  void aQuestionThatIsKeptIsInNoListBackupOrPage() throws Exception {
    client.ask("max(free) > 1");
    String id = client.ask("max(free) > 1").answer().query();

    for (String path :
        List.of(
            "/v1/queries",
            "/v1/backup",
            "/v1/alerts",
            "/v1/unbounded",
            "/v1/transitions",
            "/metrics/queries",
            "/api/v1/series",
            "/api/v1/rules")) {
      assertThat(http.get(path).text()).as(path).contains("busy").doesNotContain(id);
    }
    assertThat(http.get("/v1/status").json().get("queries").asInt())
        .isLessThanOrEqualTo(client.listQueries().size());
    assertThat(http.get("/v1/queries/" + id).status()).isEqualTo(404);
    assertThatThrownBy(() -> client.putQuery(id, "sum(load) within 1"))
        .hasMessageContaining("reserved");
  }

  @Test
  void aCheckRefusesWhatAPutWouldAndRegistersNothing() {
    String impossible = "sum(load{site='%s'}) within 1".formatted("x".repeat(2_000));

    assertThatThrownBy(() -> client.checkQuery("tried", impossible, Map.of(), Map.of()))
        .hasMessage(catchThrowable(() -> client.putQuery("tried", impossible)).getMessage());
    client.checkQuery("tried", "sum(load) within 1", Map.of(), Map.of());
    assertThat(client.listQueries()).noneMatch(query -> query.id().equals("tried"));
  }

  @Test
  void mistakesAreRefusedWithTheirCause() throws Exception {
    assertThatThrownBy(() -> client.ask("sum(free")).hasMessageContaining("expected");
    assertThatThrownBy(() -> client.ask("sum(free) > 1 for 5m"))
        .hasMessageContaining("one instant");
    assertThat(get("query", "query", "sum(free").path("errorType").asText()).isEqualTo("bad_data");
  }

  @Test
  void aSeriesHasTheLabelsThatPrometheusWouldGiveIt() throws Exception {
    JsonNode reply = succeed("query", "query", "free{instance=\"web.1\", disk=\"b\"}");

    assertThat(reply.at("/data/result/0/metric").toString())
        .isEqualTo(
            "{'__name__':'free','disk':'b','instance':'web.1','job':'node','site':'ams'}"
                .replace('\'', '"'));
    assertThat(reply.at("/data/result/0/value/1").asDouble()).isCloseTo(100, within(1.0));
    assertThat(reply.has("warnings")).isFalse();
  }

  @Test
  void missingServersAreWarnedOfAndNoUsableAnswerIsAnError() throws Exception {
    assertThat(
            succeed("query", "query", "sum by (disk) (free)", "tolerate", "1")
                .get("warnings")
                .toString())
        .contains("1 of 3", "dead");
    for (String unusable :
        List.of(
            "sum(free) tolerate 0 missing", "sum(misspelt)", "misspelt", "free{instance='dead'}")) {
      assertThat(get("query", "query", unusable).get("status").asText())
          .as(unusable)
          .isEqualTo("error");
    }
    assertThat(get("query", "query", "sum(free)", "time", "1000").get("status").asText())
        .isEqualTo("error");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sum(free)", "sum by (disk) (free)", "free", "sum by (instance) (load)"})
  void anInstantQueryToleratesNoMissingServerUnasked(String promql) throws Exception {
    succeed("query", "query", promql + " tolerate 1 missing");

    assertThat(get("query", "query", promql).path("error").asText()).contains("dead", "tolerate");
    assertThat(get("query", "query", promql + " tolerate 0", "tolerate", "1").has("data"))
        .isFalse();
  }

  @Test
  void aToleranceThatCannotBeReadIsRefused() throws Exception {
    for (String wrong : List.of("", "some", "101%", "1 for 5m")) {
      assertThat(get("query", "query", "sum(free)", "tolerate", wrong).path("error").asText())
          .contains("give tolerate");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "sum by (disk) (free) > 100 | 300",
        "free > 150 | 200",
        "free > 999 | ''",
        "sum(free) < 5 | ''",
        "topk(2, free) | 200 100",
        "sort(free) | 10 20 100 200",
        "topk(1, load) | 20"
      })
  void conditionsFilterAndRankingsList(String promql, String values) throws Exception {
    JsonNode result =
        succeed("query", "query", promql + " within 0.1", "tolerate", "5% or 1").at("/data/result");

    assertThat(
            result
                .valueStream()
                .map(one -> "" + Math.round(one.at("/value/1").asDouble()))
                .collect(Collectors.joining(" ")))
        .isEqualTo(values);
  }

  @Test
  void aRangeHasWhatWasAnsweredSinceItWasFirstAsked() throws Exception {
    long firstS = Instant.now().getEpochSecond();
    JsonNode values =
        await(
            () ->
                get(
                        "query_range",
                        "query",
                        "min(free)",
                        "start",
                        "" + (firstS - 60),
                        "end",
                        "" + (firstS + 60),
                        "step",
                        "1")
                    .at("/data/result/0/values"),
            found -> found.size() >= 7);

    assertThat(values.at("/0/0").asLong()).isGreaterThanOrEqualTo(firstS);
    assertThat(values)
        .allSatisfy(pair -> assertThat(pair.get(1).asDouble()).isCloseTo(10, within(0.1)));
  }

  @Test
  void alertsAreShownAsRules() throws Exception {
    await(() -> get("rules").at("/data/groups/0/rules/0/state").asText(), "firing"::equals);
    await(() -> get("alerts").at("/data/alerts/0/labels/alertname").asText(), "busy"::equals);
    assertThat(get("status/buildinfo").at("/data/version").asText()).startsWith("2.");
  }

  @Test
  void theLabelsOfAMetricComeFromItsSeries() throws Exception {
    await(
        () -> words("labels", "match[]", "free"),
        List.of("__name__", "disk", "instance", "job", "site")::equals);
    await(() -> words("label/disk/values", "match[]", "free"), List.of("a", "b")::equals);
    await(() -> words("label/U__d_69_sk/values", "match[]", "{'free'}"), List.of("a", "b")::equals);
  }

  @Test
  void namesComeFromTheFleetThoughNoReportCouldHoldThemAll() throws Exception {
    assertThat(
            await(() -> words("label/__name__/values"), names -> names.containsAll(MANY_METRICS)))
        .contains("free", "load", "leeway_query_status");
    await(
        () -> words("labels"), names -> names.containsAll(List.of("disk", "job", "site", "query")));
    await(() -> words("label/disk/values"), List.of("a", "b")::equals);
    assertThat(words("label/instance/values")).containsExactly("dead", "web.1", "web.2");
  }

  @Test
  void aListThatIsCutSaysSoThoughAServerIsMissing() throws Exception {
    JsonNode reply = succeed("query", "query", "many", "tolerate", "1");

    assertThat(reply.at("/data/result").size()).isLessThan(160);
    assertThat(reply.get("warnings").toString()).contains("too_many_groups", "dead");
  }

  @Test
  void aMisspeltSeriesOfAnswersIsNoEmptySuccess() throws Exception {
    assertThat(
            get("query", "query", "leeway_query_usable_high{query='busy'}").path("error").asText())
        .contains("leeway_query_usable_high", "leeway_query_usable_hi,");
  }

  @Test
  void aSelectorThatNamesNoMetricIsNoEmptySuccess() throws Exception {
    String selector = "{__name__=~'free|used'}";

    assertThat(get("query", "query", selector).path("error").asText()).contains("names no metric");
    for (String path : List.of("series", "labels", "label/instance/values")) {
      assertThat(get(path, "match[]", selector).path("warnings").toString())
          .contains("names no metric");
    }
    assertThat(
            get("query_range", "query", selector, "start", "1", "end", "2", "step", "1")
                .path("warnings")
                .toString())
        .contains("names no metric");
  }

  @Test
  void aServerThatLacksAPartialWindowIsListedOnceUnderWhatWasWritten() throws Exception {
    client.putQuery("partial", "sum(avg_over_time(free[1m])) within 1% allow partial windows");
    await(() -> client.answer("partial").missingSources(), List.of("dead")::equals);

    assertThat(client.listMissing("partial").sources())
        .filteredOn(source -> source.id().equals("dead"))
        .extracting(source -> source.metric())
        .containsExactly("sum(avg_over_time(free[1m]))");
  }

  @Test
  void anAlertThatHoldsForMoreSeriesThanAreListedSaysSo() throws Exception {
    client.putQuery("wide", "many >= 0 tolerate 1 missing");
    try {
      await(() -> client.answer("wide").groups().size(), listed -> listed >= 100);

      assertThat(get("alerts").path("warnings").toString()).contains("wide may hold for more");
    } finally {
      client.deleteQuery("wide");
    }
  }

  private List<String> words(String path, String... parameters) throws Exception {
    return get(path, parameters).path("data").valueStream().map(JsonNode::asText).toList();
  }

  private JsonNode succeed(String path, String... parameters) throws Exception {
    return await(() -> get(path, parameters), reply -> reply.has("data"));
  }

  private JsonNode get(String path, String... namesAndValues) throws Exception {
    StringJoiner url = new StringJoiner("&", "/api/v1/" + path + "?", "");
    for (int i = 0; i < namesAndValues.length; i += 2) {
      url.add(
          URLEncoder.encode(namesAndValues[i], UTF_8)
              + "="
              + URLEncoder.encode(namesAndValues[i + 1], UTF_8));
    }
    return http.get(url.toString()).json();
  }

  private void export(Agent agent, int size) {
    Feed feed =
        agent
            .series()
            .addFeed(FeedConfig.of(Duration.ofSeconds(30)).withLabels(Labels.of("job", "node")));
    Scrape.Builder page = new Scrape.Builder(metric -> true);
    page.add("free", Labels.of("disk", "a"), 10 * size)
        .add("free", Labels.of("disk", "b"), 100 * size);
    MANY_METRICS.forEach(metric -> page.add(metric, Labels.NONE, 1));
    IntStream.range(0, 80).forEach(n -> page.add("many", Labels.of("n", "" + n), n));
    Scrape scrape = page.build();
    var unused =
        exporters.scheduleAtFixedRate(
            () -> feed.publish(scrape, System.nanoTime() / 1_000), 0, 300, TimeUnit.MILLISECONDS);
  }
}
