package io.leeway.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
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

  private record Reply(int status, String body) {}

  private record Run(int exit, String out, String err) {}

  private final Map<String, Reply> replies = new ConcurrentHashMap<>();
  private final Map<String, String> received = new ConcurrentHashMap<>();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  ClientCommandsTest() throws IOException {
    server.createContext("/", this::reply);
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void aParseErrorPointsAtItsColumn() {
    replies.put(
        "PUT /v1/queries/eu",
        new Reply(
            400,
            """
        {"error":{"code":"syntax","message":"expected ')'","column":7}}"""));

    Run run = leeway("query", "add", "eu", "sum(x within 1%");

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
    replies.put("GET /v1/queries", new Reply(200, queries));

    assertThat(leeway("query", "list").out())
        .isEqualTo(
            """
        ID     REVISION  QUERY
        eu            4  sum(x) within 1%
        worst       120  max(y) width 2
        """);
    assertThat(leeway("query", "list", "--json").out()).isEqualTo(queries + "\n");
  }

  @Test
  void aWidenedAnswerSaysWhoIsMissingAndFailsAScript() {
    replies.put("GET /v1/queries/eu/answer", new Reply(200, WIDENED));

    assertThat(leeway("query", "get", "eu"))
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
        without them  [100.00, 102.00]
        """,
                ""));
  }

  @Test
  void aMistypedIdDeletesNothing() {
    replies.put("GET /v1/queries/eu", new Reply(200, "{}"));

    assertThat(leeway("query", "rm", "eu", "typo").exit()).isEqualTo(3);
    assertThat(received).doesNotContainKey("DELETE /v1/queries/eu");
  }

  @Test
  void changingOneSettingKeepsTheOther() {
    replies.put(
        "GET /v1/settings", new Reply(200, "{\"lease_ms\":2000,\"retire_after_ms\":60000}"));
    replies.put("PUT /v1/settings", new Reply(200, "{}"));

    assertThat(leeway("settings", "--lease", "4.5s").exit()).isZero();
    assertThat(received)
        .containsEntry("PUT /v1/settings", "{\"lease_ms\":4500,\"retire_after_ms\":60000}");
  }

  @Test
  void aDrainFailsWhileTheCoordinatorStillOwnsZones() {
    replies.put("PUT /v1/coordinators/c1/drain", new Reply(200, "{}"));
    replies.put(
        "GET /v1/status", new Reply(200, "{\"coordinators\":[{\"id\":\"c1\",\"zones\":2}]}"));

    assertThat(leeway("drain", "c1", "--wait", "0").exit()).isEqualTo(1);
  }

  @Test
  void aWatchPrintsALineForEachAnswer() {
    replies.put(
        "POST /v1/watch",
        new Reply(
            200,
            """
        event: heartbeat
        data: {"now_us":1100000,"healthy":true}

        event: answer
        data: %s

        """
                .formatted(WIDENED)));

    assertThat(leeway("watch", "eu", "-n", "1", "--json").out())
        .isEqualTo("{\"answer\":" + WIDENED + "}\n");
    assertThat(leeway("watch", "eu", "-n", "1").out())
        .contains("widened")
        .endsWith("[100, 900]  source_silent (missing 3 of 30: s1, s2, ...)\n");
  }

  @Test
  void withNoClusterTheErrorSaysHowToGetOne() {
    server.stop(0);

    Run run = leeway("status", "--timeout", "0.5s");

    assertThat(run.exit()).isEqualTo(5);
    assertThat(run.err()).contains("--server", "leeway up").doesNotContain("\tat ");
  }

  @Test
  void groupsAreATableAndAnUncertainRankIsARange() {
    replies.put(
        "GET /v1/queries/top/answer",
        new Reply(
            200,
            """
        {"query":"top","revision":4,"status":"bounded","timestamp_us":1000000,"expires_us":900000000,
         "members":5,"missing":0,"groups":[{"labels":{"site":"ams"},"status":"bounded","lo":7,"hi":8,
         "members":5,"missing":0,"ranking":[{"source":"a","lo":9,"hi":9,"best_rank":1,"worst_rank":1},
         {"source":"b","lo":7,"hi":8,"best_rank":2,"worst_rank":5}]}]}"""));

    Run run = leeway("query", "get", "top");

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

  @Test
  void aRegisteredQueryIsExplainedByItsId() {
    replies.put(
        "GET /v1/queries/eu", new Reply(200, "{\"id\":\"eu\",\"query\":\"sum(x) within 1\"}"));
    replies.put(
        "POST /v1/explain",
        new Reply(
            200,
            """
        {"query":"sum(x) within 1","members":90,"measured":90,"unfiltered_reports_per_s":50,
         "costs":[{"bound":"within 1","reports_per_s":12.345}],"costliest":[],"clock_share":1.5}"""));

    Run run = leeway("explain", "eu");

    assertThat(received).containsEntry("POST /v1/explain", "{\"query\":\"sum(x) within 1\"}");
    assertThat(run.out()).contains("150.0% of the width: loosen", "within 1  12.3       24.7%");
  }

  @Test
  void applyWritesOnlyWhatDiffersAndADryRunNothing(@TempDir Path dir) throws IOException {
    String file =
        manifest(
            dir,
            """
        [metrics.x]
        min = 0
        max = 10
        resolution = 0.5

        [queries]
        same = 'sum( x )  width 2'
        tighter = 'max(x) within 1'
        new = 'min(x) < 2 within 1'
        """);

    assertThat(leeway("apply", file, "--prune", "--dry-run").out())
        .isEqualTo(
            """
        + query new: min(x) < 2 within 1
        - query tighter: max(x) within 2
        + query tighter: max(x) within 1
        - query stray: avg(x) within 1
        Would make 3 changes.
        """);
    assertThat(received.keySet()).allMatch(request -> request.startsWith("GET"));

    assertThat(leeway("apply", file).out()).endsWith("Made 2 changes.\n");
    assertThat(received.keySet())
        .filteredOn(request -> !request.startsWith("GET"))
        .containsExactlyInAnyOrder("PUT /v1/queries/new", "PUT /v1/queries/tighter");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      z = 'sum(x within 1'                                  | line 3: queries.z: column 7: expected
      z = 'sum(y) within 1'                                 | z: no metric is named y
      [querys]                                              | line 3: querys: there is no such key
      [metrics.y]\\nmin = 5\\nmax = 1\\nresolution = 1 | line 3: metrics.y: y needs a min below its max
      """)
  void aFileWithAMistakeChangesNothing(String mistake, String message, @TempDir Path dir)
      throws IOException {
    Run run =
        leeway(
            "apply",
            manifest(dir, "[queries]\nnew = 'sum(x) within 1'\n" + mistake.replace("\\n", "\n")));

    assertThat(run.exit()).isEqualTo(2);
    assertThat(run.err()).contains(message);
    assertThat(received.keySet()).allMatch(request -> request.startsWith("GET"));
  }

  /** Writes a file to apply to a cluster that has one metric and three queries. */
  private String manifest(Path dir, String text) throws IOException {
    replies.put(
        "GET /v1/metrics",
        new Reply(
            200,
            """
        {"metrics":[{"name":"x","unit":"","min":0,"max":10,"resolution":0.5}]}"""));
    replies.put(
        "GET /v1/queries",
        new Reply(
            200,
            """
        {"queries":[{"id":"same","query":"sum(x) within 1"},{"id":"stray","query":"avg(x) within 1"},
          {"id":"tighter","query":"max(x) within 2"}]}"""));
    replies.put("PUT /v1/queries/new", new Reply(200, "{}"));
    replies.put("PUT /v1/queries/tighter", new Reply(200, "{}"));
    return Files.writeString(dir.resolve("leeway.toml"), text).toString();
  }

  private Run leeway(String... args) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    String address = "--server=127.0.0.1:" + server.getAddress().getPort();
    int exit =
        Leeway.commandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(Stream.concat(Stream.of(args), Stream.of(address)).toArray(String[]::new));
    return new Run(exit, out.toString(), err.toString());
  }

  private void reply(HttpExchange exchange) throws IOException {
    String request = exchange.getRequestMethod() + " " + exchange.getRequestURI();
    received.put(request, new String(exchange.getRequestBody().readAllBytes(), UTF_8));
    Reply reply =
        replies.getOrDefault(
            request, new Reply(404, "{\"error\":{\"code\":\"not_found\",\"message\":\"none\"}}"));
    exchange.getResponseHeaders().add("Leeway-Now-Us", "1100000");
    exchange.sendResponseHeaders(reply.status(), 0);
    exchange.getResponseBody().write(reply.body().getBytes(UTF_8));
    exchange.close();
  }
}
