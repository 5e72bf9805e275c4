package io.leeway.cli.client;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leeway.cli.client.StubCoordinator.Reply;
import io.leeway.cli.client.StubCoordinator.Run;
import io.leeway.model.query.Query;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class ApplyRulesTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String WARM = "{alert: Hot, expr: t > 80, labels: {severity: warning}}";
  private static final String HOT = "{alert: Hot, expr: t > 90, labels: {severity: critical}}";
  private static final String DOWN = "{alert: Down, expr: up == 0, for: 1m, keep_firing_for: 1h}";

  private final StubCoordinator coordinator = new StubCoordinator();
  private final Map<String, JsonNode> registered = new ConcurrentSkipListMap<>();

  /**
   * Someone else's write, which comes just before the next one. It returns whether they conflict.
   */
  private final AtomicReference<BooleanSupplier> rival = new AtomicReference<>(() -> false);

  @TempDir Path dir;

  ApplyRulesTest() throws IOException {
    coordinator.review(this::keepQueries);
    exportersGive();
    coordinator.reply(
        "GET /v1/metrics",
        200,
        "{\"metrics\":[{\"name\":\"load\",\"unit\":\"\",\"min\":0,\"max\":9,\"resolution\":1}]}");
    for (String id :
        List.of("Hot", "Hot-2", "Hot-3", "Down", "Down-2", "busy", "a%3Abusy", "Busy")) {
      coordinator.reply("PUT /v1/queries/" + id, 200, "{}");
      coordinator.reply("DELETE /v1/queries/" + id, 200, "{}");
    }
  }

  @AfterEach
  void stop() {
    coordinator.close();
  }

  @Test
  void aRuleBecomesAQueryWithPrometheussMeaningOnce() throws IOException {
    assertThat(apply(file("a.yml", DOWN)).exit()).isZero();

    assertThat(textOf("Down"))
        .isEqualTo(
            "up == 0 for 60s keep_firing_for 3600s or silent within 5% tolerate 5% or 1 missing"
                + " allow partial windows, no series");
    assertThat(apply(file("a.yml", DOWN)).out()).isEqualTo("Nothing to change.\n");
  }

  @ParameterizedTest
  @CsvSource({
    "min by (job) (up) == 0, false",
    "avg_over_time(up[5m]) < 0.5, false",
    "max_over_time(up[5m:10s]) == 0, false",
    "avg_over_time((up == bool 1)[5m:10s]) < 0.5, false",
    "avg_over_time(avg(up)[5m:10s]) < 0.5, true",
    "avg(avg_over_time(up[5m:10s])) < 0.5, true",
    "count(up == 0) > 0, false",
    "sum by (instance) (up) == 0, false",
    "up == 0 or mysql_up == 0, false",
    "up == 0 unless on (instance) draining, false",
    "load > 5 and on (instance) up == 1, true",
    "sum(up) < 3, true",
    "absent(up == 1), true",
    "count(up == 0) / count(up) > 0.1, true"
  })
  void noToleranceHidesADeadServerFromARuleThatItWouldFire(String expression, boolean isTolerant)
      throws IOException {
    apply(file("a.yml", "{alert: Down, expr: '" + expression + "'}"));

    assertThat(textOf("Down"))
        .isNotEmpty()
        .matches(text -> text.contains("tolerate") == isTolerant);
  }

  /** Bug 4042. */
  @ParameterizedTest
  @CsvSource({"sum(rate(bad[1h])) / sum(rate(all[1h])) > 0.1", "busy > 0.1"})
  void rewritingARatioEndsNoPage(String expression) throws IOException {
    String rules =
        file(
            "a.yml",
            "{record: busy, expr: 'sum(rate(bad[1h])) / sum(rate(all[1h]))'}",
            "{alert: Hot, expr: '%s'}".formatted(expression));
    apply(rules);
    String asWindows = textOf("Hot");
    ((ObjectNode) requireNonNull(registered.get("Hot")))
        .put(
            "query",
            "sum(rate(bad[1h])) / sum(rate(all[1h])) > 0.1 within 5% tolerate 5% or 1 missing"
                + " allow partial windows, no series");
    coordinator.reply("GET /v1/pages", 200, "{\"open\":{\"Hot\":1}}");
    Query paging = Query.parse(textOf("Hot"));

    assertThat(apply(rules).err()).contains("it is paging, so its long rates stay on the agents");
    assertThat(Query.parse(textOf("Hot"))).matches(paging::meansTheSameAs);

    coordinator.reply("GET /v1/pages", 200, "{\"open\":{}}");
    apply(rules);
    assertThat(textOf("Hot")).isEqualTo(asWindows).contains("_over_time");

    coordinator.reply("GET /v1/pages", 200, "{\"open\":{\"Hot\":1}}");
    assertThat(apply(rules).out()).isEqualTo("Nothing to change.\n");
  }

  @Test
  void aRecordedComparisonPagesNobodyAndIsReadByALaterFile() throws IOException {
    String records = file("a.yml", "{record: busy, expr: load > 5}");
    String alerts = file("b.yml", "{alert: Busy, expr: count(busy) > 3, for: 0m}");
    apply(records);
    assertThat(textOf("busy")).startsWith("(load > 5) * 1 within 1%");

    assertThat(apply(alerts).exit()).isZero();
    assertThat(textOf("Busy")).startsWith("count(load > 5) > 3 within");
    assertThat(apply(alerts, records).out()).isEqualTo("Nothing to change.\n");
  }

  @Test
  void aNewRecordingRuleIsWrittenIntoAnotherFilesAlertThatReadsItsName() throws IOException {
    String alerts = file("a.yml", "{alert: Busy, expr: count(busy) > 3}");
    String records = file("b.yml", "{record: busy, expr: load > 5}");
    apply(alerts);

    assertThat(apply(records).exit()).isZero();
    assertThat(textOf("Busy")).startsWith("count(load > 5) > 3 within");
    assertThat(apply(alerts, records).out()).isEqualTo("Nothing to change.\n");
  }

  @Test
  void readersInOtherFilesFollowARecordingRuleThatIsEditedAlone() throws IOException {
    String records = file("a.yml", "{record: busy, expr: load > 5, labels: {team: web}}");
    String middle = file("b.yml", "{record: Hot, expr: 'count(busy{team=\"web\"})'}");
    String alerts = file("c.yml", "{alert: Busy, expr: Hot > 3, for: 1m, labels: {to: ops}}", DOWN);
    apply(records, middle, alerts, "--tolerate", "7");

    file("a.yml", "{record: busy, expr: load > 9, labels: {team: web}}");
    Run alone = apply(records);

    assertThat(alone.exit()).isZero();
    assertThat(alone.out()).doesNotContain("Down");
    assertThat(textOf("Hot")).contains("load > 9");
    assertThat(textOf("Busy")).contains("load > 9", "> 3 for 60s", "tolerate 7 missing");
    assertThat(apply(records).out()).isEqualTo("Nothing to change.\n");
    assertThat(apply(alerts, "--tolerate", "7").out()).isEqualTo("Nothing to change.\n");
  }

  @Test
  void aReaderThatCannotFollowIsListedEachTime() throws IOException {
    String alerts = file("b.yml", "{alert: Busy, expr: 'changes(busy[1m]) > 3'}");
    apply(file("a.yml", "{record: busy, expr: load}"), alerts);

    for (int time = 0; time < 2; time++) {
      Run alone = apply(file("a.yml", "{record: busy, expr: sum(load)}"));
      assertThat(alone.exit()).isEqualTo(1);
      assertThat(alone.err()).contains(alerts + ": Busy: changes cannot be taken");
    }
  }

  @Test
  void oneFileOfANamedSetCanBeAppliedAlone() throws IOException {
    String alerts = file("b.yml", "{alert: Busy, expr: count(busy) > 3}");
    apply(file("a.yml", "{record: busy, expr: load > 5}"), alerts, "--name", "team");

    apply(file("a.yml", "{record: busy, expr: load > 9}"), "--name", "team");

    assertThat(textOf("Busy")).startsWith("count(load > 9) > 3");
    assertThat(apply(alerts, "--name", "team").out()).isEqualTo("Nothing to change.\n");
  }

  @Test
  void aNameMeansOnlyWhatItsFileNowRecords() throws IOException {
    String alerts = file("b.yml", "{alert: Busy, expr: count(Hot) > 3}");
    apply(file("a.yml", "{record: Hot, expr: t > 5}", "{record: Hot, expr: u > 5}"), alerts);

    apply(file("a.yml", "{record: Hot, expr: t > 5}"));

    assertThat(textOf("Busy")).startsWith("count(t > 5) > 3");
    assertThat(apply(alerts).out()).isEqualTo("Nothing to change.\n");
  }

  @Test
  void aPrunedRecordingRuleIsNoLongerRead() throws IOException {
    String alerts = file("b.yml", "{alert: Busy, expr: count(busy) > 3}");
    apply(file("a.yml", "{record: busy, expr: load > 5}", DOWN), alerts);

    assertThat(apply(file("a.yml", DOWN), "--prune").err())
        .contains("Busy: busy is no longer recorded");

    assertThat(textOf("Busy")).startsWith("count(busy) > 3");
    assertThat(apply(alerts).out()).isEqualTo("Nothing to change.\n");
  }

  @Test
  void aRecordingRuleThatTheClusterRefusedIsReadOnlyTogetherWithItsFile() throws IOException {
    coordinator.reply(
        "PUT /v1/queries/busy", 400, "{\"error\":{\"code\":\"invalid\",\"message\":\"no room\"}}");
    String records = file("a.yml", "{record: busy, expr: load > 5}");
    String alerts = file("b.yml", "{alert: Busy, expr: count(busy) > 3}");
    apply(records, alerts);

    assertThat(apply(alerts).err()).contains("b.yml:4: Busy: busy is recorded by " + records);
    assertThat(textOf("Busy")).startsWith("count(load > 5) > 3 within");
  }

  @Test
  void filesWhoseSourcesWereNotKeptAreAppliedOnlyTogether() throws IOException {
    String records = file("a.yml", "{record: busy, expr: load > 5}");
    String alerts = file("b.yml", "{alert: Busy, expr: count(busy) > 3}");
    apply(records, alerts, file("c.yml", DOWN));
    registered.values().forEach(query -> query.withObject("/annotations").remove("leeway_rule"));
    assertThat(apply(alerts).err()).contains("b.yml:4: Busy: busy is recorded by " + records);

    Run alone = apply(file("a.yml", "{record: busy, expr: load > 9}"));

    assertThat(alone.exit()).isNotZero();
    assertThat(alone.err()).contains(alerts, "together").doesNotContain("c.yml");
    assertThat(textOf("busy")).contains("load > 5");
    assertThat(apply(records, alerts).exit()).isZero();
    assertThat(textOf("Busy")).contains("load > 9");
  }

  @Test
  void whatCannotRunIsListedAndKeepsItsEarlierVersionWhileTheRestIsApplied() throws IOException {
    apply(file("a.yml", HOT));
    coordinator.reply(
        "PUT /v1/queries/Busy", 400, "{\"error\":{\"code\":\"invalid\",\"message\":\"no room\"}}");

    Run run =
        apply(
            file(
                "a.yml",
                "{alert: Hot, expr: 'changes(t[1h:5m]) > 90'}",
                "{alert: Busy, expr: load > 5}",
                "{alert: Idle, expr: load < 1, fro: 5m}",
                DOWN),
            "--prune");

    assertThat(run.exit()).isEqualTo(1);
    assertThat(run.err())
        .contains(
            "a.yml:4: Hot: changes cannot be taken of a subquery",
            "a.yml:5: Busy: no room",
            "a.yml:6: Idle: such a rule has no key \"fro\"",
            "3 of 4 rules");
    assertThat(registered).containsOnlyKeys("Hot", "Down");
    assertThat(textOf("Hot")).startsWith("t > 90");
  }

  @Test
  void namesakesKeepTheirIdsAndPruningSparesWhatOthersPut() throws IOException {
    registered.put("Busy", JSON.readTree("{\"id\":\"Busy\",\"query\":\"sum(x) within 1\"}"));
    apply(file("a.yml", WARM, HOT));
    apply(file("b.yml", HOT));
    assertThat(apply(file("a.yml", HOT, WARM)).out()).isEqualTo("Nothing to change.\n");

    apply(file("a.yml", HOT.replace("90", "95")), "--prune");

    assertThat(registered).containsOnlyKeys("Busy", "Hot-2", "Hot-3");
    assertThat(textOf("Hot-2")).startsWith("t > 95");
    assertThat(apply(file("a.yml"), "--prune").err()).contains("add --force");

    coordinator.reply("GET /v1/metrics", 200, "{\"metrics\":[]}");
    apply(Files.writeString(dir.resolve("none.toml"), "").toString(), "--prune", "--force");
    assertThat(registered).containsOnlyKeys("Hot-2", "Hot-3");
  }

  @Test
  void aNamesakeThatAnotherCommandPutsMeanwhileIsNotOverwritten() throws IOException {
    apply(file("b.yml", WARM));
    JsonNode theirs = registered.remove("Hot");
    rival.set(() -> registered.put("Hot", theirs) == null);

    assertThat(apply(file("a.yml", HOT)).exit()).isZero();
    assertThat(textOf("Hot")).startsWith("t > 80");
    assertThat(textOf("Hot-2")).startsWith("t > 90");
  }

  @Test
  void aReaderFollowsARecordingRuleThatAnotherCommandChangesMeanwhile() throws IOException {
    apply(file("a.yml", "{record: busy, expr: load > 9}"));
    JsonNode theirs = registered.get("busy");
    apply(file("a.yml", "{record: busy, expr: load > 5}"));
    rival.set(() -> registered.put("busy", theirs) == null);

    assertThat(apply(file("b.yml", "{alert: Busy, expr: count(busy) > 3}")).exit()).isZero();
    assertThat(textOf("Busy")).startsWith("count(load > 9)");
  }

  @Test
  void aRuleThatCannotRunKeepsItsEarlierVersionWhateverItsNamesakesDo() throws IOException {
    String refused = HOT.replace("t > 90", "'changes(t[1h:5m]) > 90'");
    apply(file("a.yml", HOT));
    apply(file("a.yml", WARM, refused));
    assertThat(textOf("Hot")).startsWith("t > 90");
    assertThat(textOf("Hot-2")).startsWith("t > 80");

    apply(file("a.yml", refused.replace("critical", "page")), "--prune");
    assertThat(textOf("Hot")).startsWith("t > 90");
  }

  @Test
  void anEmptiedFileOfANamedSetPrunesNothingUnlessForced() throws IOException {
    String kept = file("a.yml", HOT);
    apply(kept, file("b.yml", DOWN), "--name", "team");

    assertThat(apply(kept, file("b.yml"), "--name", "team", "--prune").err()).contains("--force");
    assertThat(registered).containsOnlyKeys("Hot", "Down");
  }

  @Test
  void aManifestCannotReplaceARule() throws IOException {
    apply(file("a.yml", HOT));
    coordinator.reply("GET /v1/metrics", 200, "{\"metrics\":[]}");
    Path manifest = Files.writeString(dir.resolve("a.toml"), "[queries]\nHot = 'sum(x) within 1'");

    assertThat(apply(manifest.toString()).err()).contains("Hot is the id of a rule");
    assertThat(textOf("Hot")).startsWith("t > 90");
  }

  @Test
  void readersOfARecordedNameAlsoSeeTheSeriesThatServersGiveUnderIt() throws IOException {
    exportersGive("busy");
    String rules =
        file("a.yml", "{record: busy, expr: sum(load)}", "{alert: Busy, expr: sum(busy) > 3}");
    apply(rules);
    assertThat(textOf("Busy")).startsWith("sum(sum(load) or busy) > 3");

    exportersGive();
    assertThat(apply(rules).out()).isEqualTo("Nothing to change.\n");
  }

  @ParameterizedTest
  @CsvSource({
    "sum(busy), sum(load or busy)",
    "sum(rate(busy[1m])), sum(rate(load[1m]) or rate(busy[1m]))"
  })
  void aReaderOfAnExportedNameReadsBothItAndItsRule(String reader, String expected)
      throws IOException {
    exportersGive("busy");
    apply(file("a.yml", "{record: busy, expr: load}", "{alert: Busy, expr: '" + reader + " > 3'}"));
    assertThat(textOf("Busy")).startsWith(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          max by (job) (t{job="b"})                     ; false
          max by (job) (t{job=~"b|c"} / size)           ; false
          max by (job) (t{job="b"} or size)             ; true
          max by (job) (size unless t{job="b"})         ; true
          max by (job) (size) * scalar(sum(t{job="b"})) ; true
          """)
  void anotherFilesRecordChangesOnlyTheReadersThatCanSelectIt(String theirs, boolean isRead)
      throws IOException {
    apply(
        file(
            "a.yml",
            "{record: busy, expr: 'max by (job) (t{job=\"a\"})'}",
            "{alert: Busy, expr: 'busy{job=\"a\"} > 90'}"));
    String before = textOf("Busy");
    coordinator.reply("PUT /v1/queries/busy-2", 200, "{}");

    Run run = apply(file("b.yml", "{record: busy, expr: '" + theirs + "'}"));

    assertThat(run.exit()).as(run.err()).isZero();
    assertThat(!textOf("Busy").equals(before)).isEqualTo(isRead);
  }

  @Test
  void readersOfARecordedNameWouldSeeSeriesThatComeLater() throws IOException {
    apply(file("a.yml", "{record: busy, expr: load}", "{alert: Busy, expr: sum(busy) > 3}"));
    assertThat(textOf("Busy")).endsWith(" recorded (busy) else (sum(load or busy) > 3)");

    exportersGive("busy");
    assertThat(apply(dir.resolve("a.yml").toString()).out()).isEqualTo("Nothing to change.\n");
  }

  @Test
  void aReaderWhoseFallbackCannotRunHasNone() throws IOException {
    apply(
        file(
            "a.yml",
            "{record: busy, expr: 'sum by (le) (rate(t_bucket[1m]))'}",
            "{alert: Busy, expr: 'histogram_quantile(0.9, busy) > 3'}"));

    assertThat(textOf("Busy")).endsWith(" recorded (busy)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          load{rack="a"} ; busy           ; load{rack="a"} > 3 ; busy
          sum(load)      ; sum(busy)      ; sum(               ; busy
          load           ; busy{site="a"} ; load{site="a"} > 3 ; busy{site="a"}
          load           ; busy{id="a"}   ; load{id="a"} > 3   ; busy{id="a"}
          """)
  void aReaderKeepsItsOwnMembersAndNamesWhatItWouldRead(
      String recorded, String reader, String start, String watched) throws IOException {
    apply(
        file(
            "a.yml",
            "{record: busy, expr: '" + recorded + "'}",
            "{alert: Busy, expr: '" + reader + " > 3'}"));
    assertThat(textOf("Busy")).startsWith(start).contains(" recorded (" + watched + ") else (");
  }

  @Test
  void noQuestionIsAskedOfRecordedNames() throws IOException {
    List<String> rules = new ArrayList<>();
    for (int index = 0; index < 17; index++) {
      rules.add("{record: r%d, expr: load}".formatted(index));
      rules.add("{alert: A%1$d, expr: r%1$d > 3}".formatted(index));
      coordinator.reply("PUT /v1/queries/r" + index, 200, "{}");
      coordinator.reply("PUT /v1/queries/A" + index, 200, "{}");
    }
    String file = file("a.yml", rules.toArray(String[]::new));
    apply(file);

    apply(file);

    assertThat(coordinator.received).doesNotContainKey("POST /v1/ask");
    assertThat(textOf("A16")).endsWith(" else ((load or r16) > 3)");
  }

  @Test
  void aReaderOfAnExportedNameStillSelectsAServerByItsId() throws IOException {
    exportersGive("busy");
    apply(file("a.yml", "{record: busy, expr: load}", "{alert: Busy, expr: 'busy{id=\"a\"} > 3'}"));
    assertThat(textOf("Busy")).startsWith("(load{instance=\"a\"} or busy{id=\"a\"}) > 3");
  }

  @Test
  void aRecordKeepsItsServerBesideItsReadersUndeclaredMetric() throws IOException {
    String alert = "{alert: Busy, expr: 'sum(busy) > sum(t{id=\"b\"})'}";
    apply(file("a.yml", "{record: busy, expr: 'load{id=\"a\"}'}", alert));
    assertThat(textOf("Busy")).startsWith("sum(load{instance=\"a\"}) > sum(t{id=\"b\"})");

    assertThat(apply(file("a.yml", "{record: busy, expr: max by (id) (load)}", alert)).err())
        .contains("Busy: in the recording rule busy", "write instance in place of id");
  }

  @ParameterizedTest
  @CsvSource({
    "t > scalar(busy), t > scalar(90)",
    "t > on () group_left busy, t > on () group_left () 90"
  })
  void anUnchangedReaderOfAConstantKeepsItsEarlierSpelling(String reader, String earlier)
      throws IOException {
    String alert = "{alert: Hot, expr: '" + reader + "'}";
    String rules = file("a.yml", "{record: busy, expr: '90'}", alert);
    apply(rules);
    String clauses = " within 5% tolerate 5% or 1 missing allow partial windows, no series";
    registered.computeIfPresent(
        "Hot", (id, query) -> ((ObjectNode) query).put("query", earlier + clauses));
    apply(rules);
    assertThat(textOf("Hot")).startsWith(earlier + clauses + " recorded (busy) else (");

    assertThat(apply(rules).out()).isEqualTo("Nothing to change.\n");

    apply(file("a.yml", "{record: busy, expr: '95'}", alert));
    assertThat(textOf("Hot")).startsWith("t > 95");
  }

  @Test
  void aReaderKeepsToOneVersionOfARecordingRuleWhoseEditWasRefused() throws IOException {
    String alerts = file("b.yml", "{alert: Busy, expr: busy > 3}");
    apply(file("a.yml", "{record: busy, expr: max by (queue) (load)}"), alerts);
    refuseARankingAsBusy();
    apply(file("a.yml", "{record: busy, expr: 'topk by (queue) (1, load)'}"));

    assertThat(apply(alerts).out()).isEqualTo("Nothing to change.\n");
    assertThat(textOf("busy")).startsWith("max");
    assertThat(textOf("Busy")).contains("topk");
  }

  @Test
  void aRefusedRuleGoesWithItsRenamedFile() throws IOException {
    String first = file("a.yml", HOT, DOWN);
    apply(first);
    Files.delete(Path.of(first));
    String second = file("b.yml", HOT.replace("t > 90", "'t[1h:5m]'"), DOWN);
    apply(second, "--renamed-from", first);

    assertThat(apply(second).err()).doesNotContain("--renamed-from");
    assertThat(textOf("Hot")).startsWith("t > 90");
  }

  @Test
  void aFileThatWasCutShortPrunesNothingUnlessForced() throws IOException {
    apply(
        file(
            "a.yml",
            DOWN,
            WARM,
            HOT,
            "{alert: Busy, expr: load > 3}",
            "{record: busy, expr: load}"));
    apply(file("a.yml", DOWN), "--prune");
    assertThat(registered).hasSize(5);
  }

  @Test
  void theLastReaderOfAMonthsStepsIsPrunedOnlyByForce() throws IOException {
    String month = "{alert: %s, expr: 'max_over_time(sum(load)[30d:1m]) > %d'}";
    apply(file("a.yml", DOWN, WARM, month.formatted("Busy", 5), month.formatted("busy", 9)));
    assertThat(apply(file("a.yml", DOWN, WARM, month.formatted("Busy", 5)), "--prune").exit())
        .isZero();

    assertThat(apply(file("a.yml", DOWN, WARM), "--prune").err())
        .contains("Busy", "steps", "--force");
    assertThat(registered).containsKey("Busy");

    apply(file("a.yml", DOWN, WARM), "--prune", "--force");
    assertThat(registered).hasSize(2);
  }

  @Test
  @ExpectedToFail("Bug 1605: a file that lost its last rule is the same as one that was so edited")
  void aFileThatWasCutShortByOneRulePrunesNothing() throws IOException {
    apply(file("a.yml", DOWN, WARM, HOT));
    apply(file("a.yml", DOWN, WARM), "--prune");
    assertThat(registered).hasSize(3);
  }

  @Test
  void aLaterFileReadsARecordingRuleThatCannotRunByItself() throws IOException {
    refuseARankingAsBusy();
    assertThat(apply(file("a.yml", "{record: busy, expr: 'topk by (queue) (1, load)'}")).exit())
        .isEqualTo(1);

    assertThat(apply(file("b.yml", "{alert: Busy, expr: busy > 3}")).exit()).isZero();
    assertThat(textOf("Busy")).contains("topk", "load");
  }

  @Test
  void aRenamedFileKeepsItsIdsAndItsOldRecordingRulesGo() throws IOException {
    String alerts = file("c.yml", "{alert: Busy, expr: count(busy) > 3}");
    apply(file("a.yml", "{record: busy, expr: load > 5}", HOT), alerts);
    Files.move(dir.resolve("a.yml"), dir.resolve("b.yml"));
    assertThat(apply(dir.resolve("b.yml").toString()).exit()).isZero();

    apply(file("b.yml", "{record: busy, expr: load > 9}", HOT), "--prune");
    assertThat(registered).containsOnlyKeys("busy", "Busy", "Hot");
    assertThat(textOf("Busy")).startsWith("count(load > 9) > 3");
  }

  @ParameterizedTest
  @CsvSource({"page, warning, 0s", "critical, critical, 1h"})
  void aNamesakeWithItsOldExpressionDoesNotReplaceARuleThatCannotRun(
      String severityOfRefused, String severityOfNamesake, String wait) throws IOException {
    apply(file("a.yml", HOT));
    JsonNode earlier = registered.get("Hot");

    apply(
        file(
            "a.yml",
            HOT.replace("critical", severityOfNamesake).replace("90", "90, for: " + wait),
            HOT.replace("critical", severityOfRefused).replace("t > 90", "'t[1h:5m]'")));

    assertThat(registered).containsEntry("Hot", earlier).containsKey("Hot-2");
  }

  @Test
  void anEditedRuleKeepsItsIdBesideANewNamesakeThatCannotRun() throws IOException {
    apply(file("a.yml", HOT));
    apply(file("a.yml", WARM.replace("t > 80", "'t[1h:5m]'"), HOT.replace("90", "95")));
    assertThat(registered).containsOnlyKeys("Hot");
    assertThat(textOf("Hot")).startsWith("t > 95");
  }

  @Test
  void aNewFileDoesNotTakeOverASimilarOneThatIsAbsent() throws IOException {
    String theirs = file("a.yml", DOWN, HOT);
    apply(theirs);
    Files.delete(Path.of(theirs));
    String ours = file("b.yml", DOWN, HOT.replace("90", "95"));

    assertThat(apply(ours, "--prune").err()).contains(theirs, "--renamed-from", "--not-renamed");
    assertThat(registered).containsOnlyKeys("Down", "Hot");

    assertThat(apply(ours, "--prune", "--not-renamed").exit()).isZero();
    assertThat(apply(ours, "--prune").out()).isEqualTo("Nothing to change.\n");
    assertThat(textOf("Hot")).startsWith("t > 90");
    assertThat(textOf("Hot-2")).startsWith("t > 95");
  }

  @Test
  void aFileThatIsRenamedAndMovedDoesNotDoubleItsRules() throws IOException {
    String first = file("one/a.yml", HOT, DOWN);
    apply(first);
    Files.delete(Path.of(first));
    String second = file("two/b.yml", HOT, DOWN);

    assertThat(apply(second).err()).contains("--renamed-from '" + first + "'");
    assertThat(apply(second, "--renamed-from", first).exit()).isZero();
    assertThat(apply(second).out()).isEqualTo("Nothing to change.\n");
    assertThat(registered).containsOnlyKeys("Down", "Hot");
  }

  @Test
  @ExpectedToFail("Bug 2003: a file with a new path and new selectors may be another team's")
  void aFileThatIsRenamedAndMovedWithNewSelectorsDoesNotDoubleItsRules() throws IOException {
    String first = file("one/a.yml", HOT);
    apply(first);
    Files.delete(Path.of(first));

    apply(file("two/b.yml", HOT.replace("t > 90", "heat > 90")));

    assertThat(registered).containsOnlyKeys("Hot");
  }

  @Test
  void aFileThatIsRenamedMovedAndWhollyEditedDoesNotDoubleItsRules() throws IOException {
    String first = file("one/a.yml", HOT);
    apply(first);
    Files.delete(Path.of(first));

    apply(file("two/b.yml", HOT.replace("90", "95")));

    assertThat(registered).containsOnlyKeys("Hot");
  }

  @Test
  void rulesThatAreDroppedAsTheirFileIsRenamedCanBePrunedLater() throws IOException {
    String first = file("a.yml", HOT, WARM, DOWN, "{record: busy, expr: load > 5}");
    String alerts = file("c.yml", "{alert: Busy, expr: count(busy) > 3}");
    apply(first, alerts);
    Files.delete(Path.of(first));
    String second = file("b.yml", HOT, WARM);

    assertThat(apply(alerts, second, "--renamed-from", first).exit()).isZero();
    assertThat(apply(alerts).exit()).isZero();
    assertThat(textOf("Busy")).contains("load > 5");

    apply(second, "--prune", "--force");
    assertThat(registered).containsOnlyKeys("Hot", "Hot-2", "Busy");
  }

  @Test
  void aCommandStopsOnceAnotherVersionOfItsFileHasReplacedItsWrite() throws IOException {
    apply(file("a.yml", HOT));
    JsonNode theirs = registered.remove("Hot");
    coordinator.review(
        (request, prepared) -> {
          registered.replace("Hot", theirs);
          return keepQueries(request, prepared);
        });

    Run run = apply(file("a.yml", HOT.replace("90", "95")));

    assertThat(run.exit()).isEqualTo(1);
    assertThat(run.err()).contains("someone else has changed query Hot");
  }

  @Test
  void aNewBoundKeepsTheIdsOfNamesakes() throws IOException {
    String hotter = HOT.replace("90", "95");
    apply(file("a.yml", HOT));
    apply(file("a.yml", hotter, HOT));
    apply(file("a.yml", hotter, HOT), "--within", "2%");
    assertThat(textOf("Hot")).startsWith("t > 90 within 2%");
  }

  @Test
  void aRuleThatMovesToAnotherFileKeepsItsId() throws IOException {
    apply(file("a.yml", DOWN, HOT), file("b.yml", WARM));
    apply(file("a.yml", DOWN), file("b.yml", WARM, HOT), "--prune");
    assertThat(registered).containsOnlyKeys("Down", "Hot", "Hot-2");
    assertThat(textOf("Hot")).startsWith("t > 90");
  }

  @Test
  void aLabelThatARecordingRuleRemovesIsRemembered() throws IOException {
    String alerts = file("b.yml", "{alert: Busy, expr: busy > 3}");
    apply(file("a.yml", "{record: busy, expr: load, labels: {job: ''}}"), alerts);
    assertThat(apply(alerts).out()).isEqualTo("Nothing to change.\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      load | count(ALERTS_FOR_STATE) > 3 | Prometheus makes ALERTS_FOR_STATE
      scrape_duration_seconds | busy > 3 | Prometheus makes scrape_duration_seconds
      5 | load > on () group_left busy{team="web"} | in the recording rule busy: no series can pass
      predict_linear(load[5m], 60) | busy offset 1m > 3 | in the recording rule busy: it reads the time
      """)
  void aReaderThatCannotBeWrittenOutExactlyIsRefused(String record, String alert, String reason)
      throws IOException {
    Run run =
        apply(
            file(
                "a.yml",
                "{record: busy, expr: '" + record + "'}",
                "{alert: Busy, expr: '" + alert + "'}"));
    assertThat(run.err()).contains("Busy: " + reason);
    assertThat(registered).doesNotContainKey("Busy");
  }

  @Test
  void aFileThatHasMovedDoesNotDoubleItsRules() throws IOException {
    String first = file("one/a.yml", HOT, DOWN);
    apply(first);
    String second = file("two/a.yml", HOT, DOWN);

    assertThat(apply(second).err()).contains("--name '" + first + "'");
    assertThat(apply(second, "--name", first).out()).isEqualTo("Nothing to change.\n");
  }

  @Test
  void anAlertOnBurnRatesLoadsOverRecordsWithManyLabels() throws IOException {
    String record =
        "{record: busy, expr: '(sum(rate(errors[%1$s]))) / (sum(rate(requests[%1$s])))', labels:"
            + " {window: %1$s, id: a, service: b, slo: c, owner: d, repo: e, tier: f, team: g, env: h}}";
    List<String> windows = List.of("5m", "1h", "30m", "6h");
    String over = "max(busy{slo=\"c\", window=\"%s\"} > (14.4 * 0.001)) without (window)";
    String alert =
        "{alert: Busy, expr: '(%s and %s) or (%s and %s)'}"
            .formatted(windows.stream().map(over::formatted).toArray());
    Stream<String> rules = Stream.concat(windows.stream().map(record::formatted), Stream.of(alert));

    Run run = apply(file("a.yml", rules.toArray(String[]::new)), "--dry-run");

    assertThat(run.exit()).isZero();
    assertThat(run.err().lines()).singleElement().asString().contains("as windows over answers");
    assertThat(run.out())
        .contains("+ query Busy", "avg_or_zero_over_time(sum(rate(errors[2m]))[6h:1m])");
  }

  @Test
  void aReaderInAnotherFileStepsByTheIntervalOfTheRecordingRule() throws IOException {
    Path records = dir.resolve("a.yml");
    Files.writeString(
        records, "groups: [{name: g, interval: 15s, rules: [{record: busy, expr: sum(load)}]}]");
    apply(records.toString());

    apply(file("b.yml", "{alert: Busy, expr: 'max_over_time(busy[5m]) > 3'}"));

    assertThat(textOf("Busy")).startsWith("max_over_time(sum(load)[5m:15s] as \"busy\") > 3");
  }

  @Test
  void anEmptyLabelAndTheMetricsNameReachTheCluster() throws IOException {
    String rules =
        file("a.yml", "{alert: Hot, expr: t > 9, labels: {pid: '', of: '{{ $labels.__name__ }}'}}");
    apply(rules);

    assertThat(String.valueOf(registered.get("Hot"))).contains("\"pid\":\"{{``}}\"", "{{ `t` }}");
    assertThat(apply(rules).out()).isEqualTo("Nothing to change.\n");
  }

  @Test
  void tabsAndEscapesAreReadAsPrometheusReadsThem() throws IOException {
    Path file =
        Path.of(
            file(
                "a.yml",
                "{alert: Hot, expr: t > 9, annotations: {a: \"it's\\ta\", b: \"\\\\'\"}}"));
    apply(file.toString());

    for (String saved :
        List.of(
            "groups:\t\n- name:\tall\n  rules:\n  - alert: Hot\t# \uD83D\uDD25\n    expr: 't > 9'\t\n"
                + "    annotations:\n      a: \"it\\'s\ta\"\t\n      b: \\'\n",
            "{\n\t\"groups\": [{\"name\": \"all\", \"rules\": [\n\t\t{\"alert\": \"Hot\", \"expr\":"
                + "\t\"t > 9\", \"annotations\": {\"a\": \"it's\\ta\", \"b\": \"\\\\'\"}}]}]\n}")) {
      Files.writeString(file, saved);
      assertThat(apply(file.toString())).isEqualTo(new Run(0, "Nothing to change.\n", ""));
    }
  }

  @Test
  void aFileMeansTheSameHoweverItIsSaved() throws IOException {
    Path file = Path.of(file("a.yml", HOT));
    String plain = Files.readString(file);
    apply(file.toString());

    for (byte[] saved :
        List.of(
            ("\uFEFF" + plain.replace("\n", "\r\n")).getBytes(UTF_8),
            plain.getBytes(UTF_16),
            ("---\nkind: PrometheusRule\nspec:\n" + plain.indent(2) + "---\n").getBytes(UTF_8),
            ("x: &x {alert: Hot}\n" + plain.replace("alert: Hot", "<<: *x")).getBytes(UTF_8))) {
      Files.write(file, saved);
      assertThat(apply(file.toString(), "--prune").out()).isEqualTo("Nothing to change.\n");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "groups:, group:, line 1",
    "rules:, rule:, line 2",
    "alert:, alrt:, line 4",
    "critical, '{{ $value }}', needs quotes",
    "}}, }, line 5"
  })
  void aDamagedFileChangesNothing(String good, String bad, String complaint) throws IOException {
    Path file = Path.of(file("a.yml", HOT));
    apply(file.toString());
    Files.writeString(file, Files.readString(file).replace(good, bad));

    Run run = apply(file.toString(), "--prune", "--force");

    assertThat(run.exit()).isEqualTo(2);
    assertThat(run.err()).contains(complaint);
    assertThat(registered).containsOnlyKeys("Hot");
  }

  private String file(String name, String... rules) throws IOException {
    StringBuilder text = new StringBuilder("groups:\n- name: all\n  rules:\n");
    Stream.of(rules).forEach(rule -> text.append("  - ").append(rule).append('\n'));
    Files.createDirectories(dir.resolve(name).getParent());
    return Files.writeString(dir.resolve(name), text).toString();
  }

  /** Runs the command against the queries that earlier runs have left. */
  private Run apply(String... arguments) throws IOException {
    return coordinator.leeway(
        Stream.concat(Stream.of("apply"), Stream.of(arguments)).toArray(String[]::new));
  }

  private void refuseARankingAsBusy() {
    coordinator.review(
        (request, prepared) ->
            request.endsWith("/busy")
                    && coordinator.received.getOrDefault(request, "").contains("\"query\":\"topk")
                ? new Reply(400, "{\"error\":{\"code\":\"invalid\",\"message\":\"no\"}}")
                : keepQueries(request, prepared));
  }

  private void exportersGive(String... metrics) {
    coordinator.reply(
        "GET /api/v1/label/__name__/values?recorded=false",
        200,
        JSON.valueToTree(Map.of("data", metrics)).toString());
  }

  private Reply keepQueries(String request, Reply prepared) {
    String id = request.replaceFirst(".*/", "").replace("%3A", ":");
    if (request.equals("GET /v1/queries")) {
      return new Reply(200, JSON.valueToTree(Map.of("queries", registered.values())).toString());
    } else if (!request.contains(" /v1/queries/") || prepared.status() != 200) {
      return prepared;
    } else if (rival.getAndSet(() -> false).getAsBoolean()) {
      return new Reply(503, "{\"error\":{\"code\":\"stale_write\",\"message\":\"stale\"}}");
    } else if (request.startsWith("DELETE")) {
      registered.remove(id);
      return prepared;
    }
    try {
      registered.put(
          id, ((ObjectNode) JSON.readTree(coordinator.received.get(request))).put("id", id));
      return prepared;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String textOf(String id) {
    return registered.getOrDefault(id, JSON.missingNode()).path("query").asText();
  }
}
