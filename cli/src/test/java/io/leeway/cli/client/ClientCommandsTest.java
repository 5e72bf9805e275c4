package io.leeway.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.cli.client.StubCoordinator.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the user sees, given what a coordinator replies. */
@Timeout(30)
class ClientCommandsTest {
  private static final String WIDENED =
      """
      {"query":"eu","revision":4,"status":"widened","timestamp_us":1000000,"expires_us":900000000,\
      "lo":100.0,"hi":900.0,"members":30,"missing":3,"reason":"source_silent",\
      "missing_sources":["s1","s2"],"reported":{"lo":100.0,"hi":102.0}}""";

  private final StubCoordinator coordinator = new StubCoordinator();

  ClientCommandsTest() throws IOException {}

  @AfterEach
  void stop() {
    coordinator.close();
  }

  @Test
  void aParseErrorPointsAtItsColumn() {
    coordinator.reply(
        "PUT /v1/queries/eu",
        400,
        """
        {"error":{"code":"syntax","message":"expected ')'","column":7}}""");

    Run run = coordinator.leeway("query", "add", "eu", "sum(x within 1%");

    assertThat(run)
        .isEqualTo(
            new Run(
                2,
                "",
                """
        leeway: expected ')'

            sum(x within 1%
                  ^
        """));
  }

  @Test
  void aListIsAnAlignedTableOrJson() {
    String queries =
        """
        {"queries":[{"id":"eu","query":"sum(x) within 1%","revision":4},\
        {"id":"worst","query":"max(y) width 2","revision":120}]}""";
    coordinator.reply("GET /v1/queries", 200, queries);

    assertThat(coordinator.leeway("query", "list").out())
        .isEqualTo(
            """
        ID     REVISION  QUERY
        eu            4  sum(x) within 1%
        worst       120  max(y) width 2
        """);
    assertThat(coordinator.leeway("query", "list", "--json").out()).isEqualTo(queries + "\n");
  }

  @Test
  void aListNamesTheTokenThatChangedEachQueryLast() {
    coordinator.reply(
        "GET /v1/queries",
        200,
        """
        {"queries":[{"id":"eu","query":"sum(x) within 1%","revision":4,"changed_by":"ci"}]}""");

    assertThat(coordinator.leeway("query", "list").out()).containsPattern("4  ci +sum");
  }

  @Test
  void aWidenedAnswerSaysWhoIsMissingAndFailsAScript() {
    coordinator.reply("GET /v1/queries/eu/answer", 200, WIDENED);

    assertThat(coordinator.leeway("query", "get", "eu"))
        .isEqualTo(
            new Run(
                6,
                """
        query         eu
        status        widened
        value         [100, 900]
        at            1970-01-01T00:00:01Z
        revision      4
        members       30
        reason        source_silent
        missing       3 of 30: s1, s2, ...
        reported      [100.00, 102.00]
        within bound  no
        act on        nothing
        """,
                ""));
  }

  @Test
  void aQuerysWarningsGoToStandardError() {
    String query = "{\"id\":\"eu\",\"query\":\"sum(x) within 1\",\"warnings\":[\"a typo\"]}";
    coordinator.reply("PUT /v1/queries/eu", 200, query);
    coordinator.reply("GET /v1/queries", 200, "{\"queries\":[" + query + "]}");
    coordinator.reply(
        "POST /v1/explain", 200, "{\"query\":\"q\",\"costliest\":[],\"warnings\":[\"a typo\"]}");
    String warning = "leeway: warning: eu: a typo\n";

    assertThat(coordinator.leeway("query", "add", "eu", "sum(x) within 1").err())
        .isEqualTo(warning);
    assertThat(coordinator.leeway("query", "list").err()).isEqualTo(warning);
    assertThat(coordinator.leeway("explain", "sum(x) within 1").err()).contains("warning: a typo");
  }

  @Test
  void aNewTextKeepsAQuerysLabelsAndANewRangeKeepsAMetricsUnit() {
    coordinator.reply("GET /v1/queries/hot", 200, "{\"labels\":{\"severity\":\"page\"}}");
    coordinator.reply(
        "GET /v1/metrics",
        200,
        """
        {"metrics":[{"name":"x","unit":"ms","min":0,"max":10,"resolution":0.5}]}""");

    coordinator.leeway("query", "add", "hot", "max(x) > 2");
    coordinator.leeway("metric", "add", "x", "--min=0", "--max=20", "--resolution=1");

    assertThat(coordinator.received.get("PUT /v1/queries/hot")).contains("\"severity\":\"page\"");
    assertThat(coordinator.received.get("PUT /v1/metrics/x")).contains("\"unit\":\"ms\"");
  }

  @Test
  void aMistypedIdDeletesNothing() {
    coordinator.reply("GET /v1/queries/eu", 200, "{}");

    assertThat(coordinator.leeway("query", "rm", "eu", "typo").exit()).isEqualTo(3);
    assertThat(coordinator.received).doesNotContainKey("DELETE /v1/queries/eu");
  }

  @Test
  void changingOneSettingKeepsTheOthers() {
    coordinator.reply(
        "GET /v1/settings",
        200,
        "{\"lease_ms\":2000,\"retire_after_ms\":60000,\"estimate_budget\":2.5}");
    coordinator.reply("PUT /v1/settings", 200, "{}");

    assertThat(coordinator.leeway("settings", "--lease", "4.5s").exit()).isZero();
    assertThat(coordinator.received)
        .containsEntry(
            "PUT /v1/settings",
            "{\"lease_ms\":4500,\"retire_after_ms\":60000,\"estimate_budget\":2.5}");
  }

  @Test
  void passingLabelsAreKeptUnlessTheyAreReplaced() {
    coordinator.reply(
        "GET /v1/settings",
        200,
        "{\"lease_ms\":2000,\"retire_after_ms\":0,\"passing_labels\":[\"task\"]}");
    coordinator.reply("PUT /v1/settings", 200, "{}");

    coordinator.leeway("settings", "--lease", "4s");
    assertThat(coordinator.received.get("PUT /v1/settings")).endsWith("[\"task\"]}");
    coordinator.leeway("settings", "--passing-labels", "pod, vm");
    assertThat(coordinator.received.get("PUT /v1/settings")).endsWith("[\"pod\",\"vm\"]}");
    coordinator.leeway("settings", "--passing-labels", "");
    assertThat(coordinator.received.get("PUT /v1/settings")).endsWith("[]}");
  }

  @Test
  void controllerTokensAreKeptUnlessTheyAreReplaced() {
    coordinator.reply(
        "GET /v1/settings",
        200,
        "{\"lease_ms\":2000,\"retire_after_ms\":0,\"controller_tokens\":[\"scaler\"]}");
    coordinator.reply("PUT /v1/settings", 200, "{}");

    coordinator.leeway("settings", "--lease", "4s");
    assertThat(coordinator.received.get("PUT /v1/settings")).endsWith("[\"scaler\"]}");
    coordinator.leeway("settings", "--controller-tokens", "dns, lb");
    assertThat(coordinator.received.get("PUT /v1/settings")).endsWith("[\"dns\",\"lb\"]}");
  }

  @Test
  void anInventoryIsJoinedFromYamlAndJsonAndNotSentIfAPartIsDamaged(@TempDir Path dir)
      throws IOException {
    String yaml = Files.writeString(dir.resolve("a.yml"), "- targets: ['a:9100']").toString();
    String json = Files.writeString(dir.resolve("b.json"), "[{\"targets\":[\"b\"]}]").toString();
    String cutOff = Files.writeString(dir.resolve("c.yml"), "- targets: ['c").toString();
    coordinator.reply("GET /v1/settings", 200, "{}");
    coordinator.reply("PUT /v1/inventory?force=false", 200, "{\"sources\":2,\"warnings\":[]}");

    assertThat(coordinator.leeway("inventory", "load", yaml, cutOff).err()).contains("c.yml");
    assertThat(coordinator.received).isEmpty();

    assertThat(coordinator.leeway("inventory", "load", yaml, json).exit()).isZero();
    assertThat(coordinator.received)
        .containsValue("[{\"targets\":[\"a:9100\"]},{\"targets\":[\"b\"]}]");
  }

  @Test
  @Timeout(15)
  void aWatchWhoseTokenIsRefusedEnds() {
    coordinator.reply(
        "POST /v1/watch", 401, "{\"error\":{\"code\":\"unauthenticated\",\"message\":\"who?\"}}");

    Run run = coordinator.leeway("watch", "eu");

    assertThat(run.exit()).isEqualTo(7);
    assertThat(run.err()).contains("who?");
  }

  @Test
  void aDrainFailsWhileTheCoordinatorStillOwnsZones() {
    coordinator.reply("PUT /v1/coordinators/c1/drain", 200, "{}");
    coordinator.reply("GET /v1/status", 200, "{\"coordinators\":[{\"id\":\"c1\",\"zones\":2}]}");

    assertThat(coordinator.leeway("drain", "c1", "--wait", "0").exit()).isEqualTo(1);
  }

  @Test
  void onlyTheForgettingOfACoordinatorCanBeForced() {
    assertThat(coordinator.leeway("drain", "c1", "--force").exit()).isEqualTo(2);
    assertThat(coordinator.leeway("drain", "ams/b", "--forget", "--force").exit()).isEqualTo(2);
  }

  @Test
  void theStatusSaysWhichRegionsCouldAnswerAlone() {
    coordinator.reply(
        "GET /v1/status",
        200,
        """
        {"coordinator":"c1","healthy":true,"ready":true,"problems":[],"warnings":[],"answers":{},
         "coordinators":[],"zones":[],"out_of_range":[],"processes":[],
         "regions":[{"name":"eu","zones":2,"coordinators":["c1"],"lacks":[]},
                    {"name":"us","zones":1,"coordinators":[],"lacks":["this","that"]}]}
        """);

    assertThat(coordinator.leeway("status").out())
        .containsPattern("eu +2 +c1 +answers alone")
        .containsPattern("us +1 +- +lacks this; that");
  }

  @Test
  void theStatusShowsHeadroomWhatIsShedAndTheBudgetsInUse() {
    coordinator.reply(
        "GET /v1/status",
        200,
        """
        {"coordinator":"c1","healthy":true,"ready":true,"problems":[],"warnings":[],"answers":{},
         "coordinators":[{"id":"c1","http":"c1:7480","headroom_percent":17}],
         "zones":[],"out_of_range":[],"processes":[],
         "load":{"headroom_percent":9,"shed":{"questions":1,"unwatched":20,"watched":3,"critical":0},
          "budgets":[{"name":"token_search_steps","token":"ops","used":4000,"limit":5000},
                     {"name":"agent_expressions","token":"","server":"db7","used":2048,"limit":4096},
                     {"name":"server_expressions","token":"","used":0,"limit":10000}]}}
        """);

    assertThat(coordinator.leeway("status").out())
        .contains("9% at the busiest", "17%", "20 unwatched", "4,000 of 5,000, by ops")
        .contains("2,048 of 4,096, by db7")
        .doesNotContain("server_expressions");
  }

  @Test
  void theStatusFailsWhenRedundancyIsLostAndSaysWhatIsSafeToRestart() {
    coordinator.reply(
        "GET /v1/status",
        200,
        """
        {"coordinator":"c1","healthy":false,"ready":true,"problems":["relay ams/b is down"],
         "warnings":[],"answers":{},"coordinators":[],"zones":[],"out_of_range":[],"processes":[
         {"role":"relay","name":"ams/a","zone":"ams","state":"up","safe_to_restart":false,
          "reason":"relay ams/b is down","expires_us":{"zone_key":86400000000}},
         {"role":"relay","name":"ams/b","zone":"ams","state":"down","safe_to_restart":true,
          "expires_us":{}}]}
        """);
    coordinator.reply("DELETE /v1/relays?zone=ams&id=b", 200, "{}");

    Run status = coordinator.leeway("status");
    assertThat(status.exit()).isEqualTo(1);
    assertThat(status.out())
        .contains("DEGRADED", "no: relay ams/b is down", "1970-01-02")
        .doesNotContain("healthy");
    assertThat(coordinator.leeway("status", "--safe-to-restart", "ams/a", "--wait", "1ms").exit())
        .isEqualTo(1);
    assertThat(coordinator.leeway("status", "--safe-to-restart", "ams/b", "--wait", "1h").exit())
        .isZero();
    assertThat(coordinator.leeway("status", "--safe-to-restart", "ams/c").exit()).isEqualTo(3);
    assertThat(coordinator.leeway("drain", "ams/b", "--forget").exit()).isZero();
  }

  @Test
  void aWatchPrintsALineForEachAnswer() {
    coordinator.reply(
        "POST /v1/watch",
        200,
        """
        event: heartbeat
        data: {"now_us":1100000,"healthy":true}

        event: answer
        data: %s

        """
            .formatted(WIDENED));

    assertThat(coordinator.leeway("watch", "eu", "-n", "1", "--json").out())
        .isEqualTo("{\"answer\":" + WIDENED + "}\n");
    assertThat(coordinator.leeway("watch", "eu", "-n", "1").out())
        .contains("widened")
        .endsWith(
            "[100, 900]  reported [100.00, 102.00]  source_silent (missing 3 of 30: s1, s2, ...)\n");
  }

  @Test
  void withNoClusterTheErrorSaysHowToGetOne() {
    coordinator.close();

    Run run = coordinator.leeway("status", "--timeout", "0.5s");

    assertThat(run.exit()).isEqualTo(5);
    assertThat(run.err()).contains("--server", "leeway up").doesNotContain("\tat ");
  }

  @Test
  void aRankedGroupShowsItsLabelsAndWhatWasReported() {
    coordinator.reply(
        "GET /v1/queries/top/answer",
        200,
        """
        {"query":"top","revision":4,"status":"widened","timestamp_us":1000000,"expires_us":900000000,
         "lo":9,"hi":"Infinity","members":5,"missing":1,"ranking":[{"source":"acme",
         "labels":{"customer":"acme"},"lo":9,"hi":"Infinity","reported":{"lo":9,"hi":9},
         "best_rank":1,"worst_rank":2147483647}]}""");

    assertThat(coordinator.leeway("query", "get", "top").out())
        .containsSubsequence("1 or worse", "customer=\"acme\"", "[9, Infinity]", "reported [9, 9]");
  }

  @Test
  void groupsAreATableAndAnUncertainRankIsARange() {
    coordinator.reply(
        "GET /v1/queries/top/answer",
        200,
        """
        {"query":"top","revision":4,"status":"bounded","timestamp_us":1000000,"expires_us":900000000,
         "members":5,"missing":0,"groups":[{"labels":{"site":"ams"},"status":"bounded","lo":7,"hi":8,
         "members":5,"missing":0,"ranking":[{"source":"a","lo":9,"hi":9,"best_rank":1,"worst_rank":1},
         {"source":"b","lo":7,"hi":8,"best_rank":2,"worst_rank":5}]}]}""");

    Run run = coordinator.leeway("query", "get", "top");

    assertThat(run.exit()).isZero();
    assertThat(run.out())
        .contains("1 of 1 groups bounded")
        .endsWith(
            """
        GROUP       STATUS   VALUE         MEMBERS
        site="ams"  bounded  [7.00, 8.00]        5

        RANK    SOURCE  VALUE
        1       a       [9, 9]        site="ams"
        2 to 5  b       [7.00, 8.00]  site="ams"
        """);
  }

  @ParameterizedTest
  @CsvSource({"900, 0, 'usable over the rest [10.00, 12.00]'", "5000, 6, expired"})
  void aQuestionShowsItsIntervalAndWhoIsMissing(long receivedS, int exit, String shown) {
    coordinator.reply(
        "POST /v1/ask",
        200,
        """
        {"question":"sum(x) within 1","warnings":[],"received_us":%d,"answer":{"query":"q",
         "status":"widened","timestamp_us":1000,"expires_us":%d,"lo":10,"hi":99,"act_on":"reported",
         "reported":{"lo":10,"hi":12},"members":3,"missing":1,"missing_sources":["s2"]}}"""
            .formatted(receivedS * 1_000_000, 4_000_000_000L));

    Run run = coordinator.leeway("ask", "sum(x)");

    assertThat(run).isEqualTo(new Run(exit, run.out(), ""));
    assertThat(run.out()).contains("sum(x) within 1", shown, "missing 1 of 3: s2");
  }

  @Test
  void aRegisteredQueryIsExplainedByItsId() {
    coordinator.reply("GET /v1/queries/eu", 200, "{\"id\":\"eu\",\"query\":\"sum(x) within 1\"}");
    coordinator.reply(
        "POST /v1/explain",
        200,
        """
        {"query":"sum(x) within 1","members":90,"measured":90,"unfiltered_reports_per_s":50,
         "costs":[{"bound":"within 1","reports_per_s":12.345}],"costliest":[],"clock_share":1.5}""");

    Run run = coordinator.leeway("explain", "eu");

    assertThat(coordinator.received)
        .containsEntry("POST /v1/explain", "{\"query\":\"sum(x) within 1\"}");
    assertThat(run.out()).contains("150.0% of the width: loosen", "within 1  12.3       24.7%");
  }
}
