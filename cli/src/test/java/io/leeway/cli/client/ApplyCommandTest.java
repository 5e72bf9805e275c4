package io.leeway.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.cli.Exit;
import io.leeway.cli.client.StubCoordinator.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
class ApplyCommandTest {
  private final StubCoordinator coordinator = new StubCoordinator();

  ApplyCommandTest() throws IOException {}

  @AfterEach
  void stop() {
    coordinator.close();
  }

  @Test
  void anAlertIsPutWithItsLabelsAndAnnotations(@TempDir Path dir) throws IOException {
    String file =
        manifest(
            dir,
            """
        [alerts.new]
        query = 'min(x) < 2 within 1'
        labels = { severity = "page" }
        annotations.summary = "It is {{ $value }}"
        """);

    assertThat(coordinator.leeway("apply", file).out()).endsWith("Made 1 change.\n");
    assertThat(String.valueOf(coordinator.received.get("PUT /v1/queries/new")))
        .contains("\"labels\":{\"severity\":\"page\"}", "It is {{ $value }}");
  }

  @Test
  void aQueryThatIsOverAnAgentsLimitIsWarnedOfWithTheLimit(@TempDir Path dir) throws IOException {
    String file = manifest(dir, "[queries]\nnew = 'sum(slots) within 1'\n");
    coordinator.reply(
        "GET /v1/queries/new/answer",
        200,
        """
        {"query":"new","revision":1,"status":"unavailable","timestamp_us":1000000,
         "expires_us":60000000,"members":1,"missing":1,"reason":"over_limit"}
        """);
    coordinator.reply(
        "GET /v1/queries/new/missing",
        200,
        """
        {"query":"new","timestamp_us":1000000,"sources":[{"id":"lb-1","zone":"a","metric":"slots",
         "reason":"over_limit","lo":0,"hi":1,"failing_inputs":["over the limit on the memory for windows"]}]}
        """);

    assertThat(coordinator.leeway("apply", file).err())
        .contains("warning: new: lb-1 is over the limit on the memory for windows");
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

    assertThat(coordinator.leeway("apply", file, "--prune", "--dry-run").out())
        .isEqualTo(
            """
        + query new: min(x) < 2 within 1
        - query tighter: max(x) within 2
        + query tighter: max(x) within 1
        - query stray: avg(x) within 1
        Would make 3 changes.
        """);
    assertThat(coordinator.received.keySet()).allMatch(one -> one.matches("GET .*|POST .*/check"));
    coordinator.received.clear();

    assertThat(coordinator.leeway("apply", file).out()).endsWith("Made 2 changes.\n");
    assertThat(coordinator.received.keySet())
        .filteredOn(request -> !request.startsWith("GET"))
        .containsExactlyInAnyOrder(
            "PUT /v1/plan", "PUT /v1/queries/new", "PUT /v1/queries/tighter");
  }

  @Test
  void metricsArePrunedOnlyOnRequestAndAfterTheirQueries(@TempDir Path dir) throws IOException {
    String file = manifest(dir, "[queries]\n");

    assertThat(coordinator.leeway("apply", file, "-n", "--prune", "--force").out())
        .contains("- query tighter")
        .doesNotContain("metric");
    assertThat(
            coordinator.leeway("apply", file, "-n", "--prune", "--prune-metrics", "--force").out())
        .containsSubsequence("- query tighter", "- metric x", "Would make 4 changes.");
  }

  @ParameterizedTest
  @CsvSource({"--prune,queries/stray", "--prune-metrics,metrics/x"})
  void anEmptyFilePrunesNothingUnlessForced(String option, String pruned, @TempDir Path dir)
      throws IOException {
    String file = manifest(dir, "");

    Run refused = coordinator.leeway("apply", file, option);
    assertThat(coordinator.received.keySet())
        .allMatch(request -> request.matches("GET .*|PUT /v1/plan"));
    assertThat(refused.exit()).isEqualTo(2);
    assertThat(refused.err()).contains("--force");

    assertThat(coordinator.leeway("apply", file, option, "--dry-run")).isEqualTo(refused);

    List.of("queries/same", "queries/stray", "queries/tighter", "metrics/x")
        .forEach(path -> coordinator.reply("DELETE /v1/" + path, 200, "{}"));
    String[] forced =
        Stream.of("apply", file, "--prune", option, "--force").distinct().toArray(String[]::new);
    assertThat(coordinator.leeway(forced).exit()).isZero();
    assertThat(coordinator.received).containsKey("DELETE /v1/" + pruned);
  }

  @Test
  void aMetricThatAQueryWillStillUseStopsTheRunBeforeAnyChange(@TempDir Path dir)
      throws IOException {
    String file = manifest(dir, "[queries]\nnew = 'sum(y) within 1'\n");

    Run dry = coordinator.leeway("apply", file, "--prune-metrics", "--force", "-n");

    assertThat(dry.exit()).isNotZero();
    assertThat(dry.err()).contains("the query same uses it");
    assertThat(coordinator.leeway("apply", file, "--prune-metrics", "--force")).isEqualTo(dry);
    assertThat(coordinator.received).doesNotContainKey("PUT /v1/queries/new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"leeway.toml", "rules.yml"})
  void aDryRunForetellsTheClustersRefusal(String name, @TempDir Path dir) throws IOException {
    manifest(dir, "[queries]\nnew = 'sum(x) within 1'\n");
    Files.writeString(
        dir.resolve("rules.yml"), "groups: [{name: g, rules: [{alert: new, expr: sum(x) > 1}]}]");
    String refusal = "{\"error\":{\"code\":\"bad_request\",\"message\":\"too many groups\"}}";
    coordinator.reply("PUT /v1/queries/new", 400, refusal);
    coordinator.reply("POST /v1/queries/new/check", 400, refusal);
    String file = dir.resolve(name).toString();

    Run dry = coordinator.leeway("apply", file, "--dry-run");

    assertThat(dry.err()).contains("too many groups");
    assertThat(dry.out()).doesNotContain("+ query new");
    assertThat(dry.exit()).isNotZero().isEqualTo(coordinator.leeway("apply", file).exit());
  }

  @Test
  void pruningAnAlertThatIsPagingNeedsForceAndIsWarnedOf(@TempDir Path dir) throws IOException {
    String file = manifest(dir, "[queries]\nsame = 'sum(x) within 1'\ntighter = 'max(x) within 2'");
    coordinator.reply("DELETE /v1/queries/stray", 200, "{}");
    coordinator.reply("GET /v1/pages", 200, "{\"open\":{\"same\":1,\"stray\":2}}");

    Run refused = coordinator.leeway("apply", file, "--prune");

    assertThat(refused.exit()).isEqualTo(Exit.CONFLICT.code());
    assertThat(refused.err()).contains("stray while it is paging", "--force");
    assertThat(coordinator.leeway("apply", file, "--prune", "-n").err()).isEqualTo(refused.err());

    Run dry = coordinator.leeway("apply", file, "--prune", "--force", "-n");

    assertThat(dry.err()).contains("stray while it is paging", "(2)").hasLineCount(1);
    assertThat(coordinator.leeway("apply", file, "--prune", "--force").err()).isEqualTo(dry.err());
  }

  @Test
  void aPendingChangeHoldsUpNoOtherAndFailsEveryRunUntilItCounts(@TempDir Path dir)
      throws IOException {
    String file = manifest(dir, "[queries]\na = 'sum(x) within 1'\nb = 'max(x) within 1'");
    String a = "{\"id\":\"a\",\"query\":\"sum(x) within 1\"}";
    String b = "{\"id\":\"b\",\"query\":\"max(x) within 1\"}";
    coordinator.reply(
        "PUT /v1/queries/a",
        503,
        "{\"error\":{\"code\":\"uncertain\",\"message\":\"saved\",\"pending\":true}}");
    coordinator.reply("PUT /v1/queries/b", 200, b);
    coordinator.reply(
        "GET /v1/pending",
        200,
        """
        {"writes":[{"kind":"query","name":"a"},{"kind":"query","name":"gone"}]}""");

    Run first = coordinator.leeway("apply", file);
    coordinator.reply("GET /v1/queries", 200, "{\"queries\":[" + a + "," + b + "]}");
    Run again = coordinator.leeway("apply", file);
    Run pruning = coordinator.leeway("apply", file, "--prune");
    coordinator.reply("GET /v1/pending", 200, "{\"writes\":[]}");

    assertThat(first.out()).contains("Made 2 changes.");
    assertThat(again.out()).contains("Nothing to change.");
    assertThat(List.of(first, again, pruning)).allMatch(run -> run.exit() == 5);
    assertThat(again.err()).contains("pending: query a.");
    assertThat(pruning.err()).contains("pending: query a, query gone.");
    assertThat(coordinator.leeway("apply", file).exit()).isZero();
  }

  @Test
  void theRankingOfAFiringAlertIsNotPruned(@TempDir Path dir) throws IOException {
    String file = manifest(dir, "[queries]\nhot = 'max(x) > 1 within 1'\n");
    coordinator.reply(
        "GET /v1/queries",
        200,
        """
        {"queries":[{"id":"hot","query":"max(x) > 1 within 1"},
                    {"id":"servers-of:hot","query":"topk(10, x) within 1"}]}""");

    Run run = coordinator.leeway("apply", file, "-n", "--prune");

    assertThat(run.exit()).isZero();
    assertThat(run.out()).doesNotContain("servers-of:hot");
  }

  @Test
  void aQuerysWarningsAreShown(@TempDir Path dir) throws IOException {
    String file = manifest(dir, "[queries]\nnew = 'sum(x) within 1'\n");
    coordinator.reply("PUT /v1/queries/new", 200, "{\"id\":\"new\",\"warnings\":[\"a typo\"]}");

    assertThat(coordinator.leeway("apply", file).err()).isEqualTo("leeway: warning: new: a typo\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      z = 'sum(x within 1'                                  | line 3: queries.z: column 7: expected
      z = 'rate(y[1h:5m]) within 1'                         | z: column 1: rate cannot be taken
      [querys]                                              | line 3: querys: there is no such key
      [metrics.y]\\nmin = 5\\nmax = 1\\nresolution = 1 | line 3: metrics.y: y needs a min below its max
      """)
  void aFileWithAMistakeChangesNothing(String mistake, String message, @TempDir Path dir)
      throws IOException {
    Run run =
        coordinator.leeway(
            "apply",
            manifest(dir, "[queries]\nnew = 'sum(x) within 1'\n" + mistake.replace("\\n", "\n")));

    assertThat(run.exit()).isEqualTo(2);
    assertThat(run.err()).contains(message);
    assertThat(coordinator.received.keySet()).allMatch(request -> request.startsWith("GET"));
  }

  /** Writes a file to apply to a cluster that has one metric and three queries. */
  private String manifest(Path dir, String text) throws IOException {
    coordinator.reply(
        "GET /v1/metrics",
        200,
        """
        {"metrics":[{"name":"x","unit":"","min":0,"max":10,"resolution":0.5}]}""");
    coordinator.reply(
        "GET /v1/queries",
        200,
        """
        {"queries":[{"id":"same","query":"sum(x) within 1"},{"id":"stray","query":"avg(x) within 1"},
          {"id":"tighter","query":"max(x) within 2"}]}""");
    coordinator.reply("PUT /v1/queries/new", 200, "{}");
    coordinator.reply("PUT /v1/queries/tighter", 200, "{}");
    return Files.writeString(dir.resolve("leeway.toml"), text).toString();
  }
}
