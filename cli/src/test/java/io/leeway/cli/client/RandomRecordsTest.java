package io.leeway.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Applies random recording rules and readers of them. Then promtool runs the same file, and each
 * query that was put must have the values and the labels of its rule. PromqlFuzzTest holds the
 * answers to such queries against Prometheus's.
 */
@Timeout(300)
class RandomRecordsTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int READERS = 600;

  private static final List<String> RECORDS =
      List.of(
          "%s",
          "%s * 2",
          "%s > 20",
          "%s / b",
          "%s unless b > 30",
          "%s or b",
          "sum(%s)",
          "sum by (job) (%s)",
          "max without (code) (%s)",
          "topk(2, %s)",
          "sum(%s) or vector(0)",
          "%s / on (job) group_left sum by (job) (b)",
          "25");

  private static final List<String> READS =
      List.of(
          "%s > 9",
          "sum(%s)",
          "min by (job, tier) (%s)",
          "absent(%s)",
          "absent_over_time(%s[2m])",
          "max_over_time(%s[2m])",
          "%s offset 1m",
          "b + %s",
          "b > on () group_left %s",
          "b and on (job) %s",
          "sum(b) - %s",
          "b > scalar(%s)");

  private static final List<String> TESTS =
      List.of(
          "",
          "",
          "",
          "{job=\"x\"}",
          "{job=\"z\"}",
          "{code!=\"x\"}",
          "{tier=\"x\"}",
          "{tier=~\"y|\"}");

  private static final List<Map<String, String>> LABELS =
      List.of(Map.of(), Map.of(), Map.of("tier", "x"), Map.of("site", "fra"), Map.of("site", ""));

  private final SplittableRandom random = new SplittableRandom(Long.getLong("records.seed", 1));
  private final List<Object> rules = new ArrayList<>();
  private final List<Object> series = new ArrayList<>();
  private final List<String> exported = new ArrayList<>();

  @Test
  void eachQueryGivesWhatItsRuleDoesInPrometheus(@TempDir Path dir)
      throws IOException, InterruptedException {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
            .anyMatch(folder -> Files.isExecutable(Path.of(folder, "promtool"))),
        "needs promtool on the PATH");
    addSeries("a", "s1");
    addSeries("b", "s1");
    addEveryValue();
    for (int index = 0; index < READERS; index++) {
      addReader(index);
    }
    Path file = dir.resolve("rules.json");
    JSON.writeValue(
        file.toFile(), Map.of("groups", List.of(Map.of("name", "all", "rules", rules))));
    StubCatalog cluster = new StubCatalog(exported.toArray(String[]::new));

    String printed = cluster.apply(List.of(file.toString(), "--dry-run", "--json")).out();

    List<Object> checks = new ArrayList<>();
    for (JsonNode change : JSON.readTree(printed).path("changes")) {
      String id = change.path("name").asText();
      String query = change.path("after").asText();
      if (id.startsWith("reader") && !query.startsWith(RuleTranslator.PLACEHOLDER)) {
        String differences =
            "(%1$s unless (%2$s)) or ((%2$s) unless %1$s) or abs(%1$s - (%2$s)) > 1e-9";
        checks.add(Map.of("expr", differences.formatted(id, inPromql(query)), "eval_time", "3m"));
      }
    }
    assertThat(checks).hasSizeGreaterThan(READERS / 2);
    assertPromtoolFindsNothing(checks, file);
  }

  /**
   * Leaves out the clauses, and the names under which subqueries' steps are kept. PromQL cannot
   * test a label of an expression, so a match with the series that pass that test stands for it.
   */
  private static String inPromql(String query) {
    return query
        .substring(0, query.indexOf(" within "))
        .replaceAll("\\] as \"[^\"]*\"", "]")
        .replaceAll(
            "_over_time\\(([^\\[]*[)}])\\{((\\w+)[^},]*)}\\[",
            "_over_time(($1 and on ($3) every_value{$2})[");
  }

  private void addEveryValue() {
    for (String value : List.of("", "x", "y", "z")) {
      String labels =
          value.isEmpty() ? "" : "{job='%1$s', code='%1$s', tier='%1$s'}".formatted(value);
      series.add(Map.of("series", "every_value" + labels, "values", "1x3"));
    }
  }

  private void addReader(int index) {
    String read = pick(READS);
    // Prometheus fails for good if the side that must have one series has several.
    boolean needsOne = read.contains("group_left");
    String name = "a";
    for (int level = random.nextInt(2); level >= 0; level--) {
      String form = needsOne ? pick(List.of("sum(%s)", "25")) : pick(RECORDS);
      String expression = form.formatted(name + pick(TESTS));
      name = "r%d%s%d".formatted(index, pick(List.of(":", "_")), level);
      rules.add(
          Map.of(
              "record",
              name,
              "expr",
              expression,
              "labels",
              form.contains(" or ") ? Map.of() : pick(LABELS)));
      if (!needsOne && random.nextInt(5) == 0) {
        rules.add(Map.of("record", name, "expr", "b", "labels", Map.of("twin" + level, "y")));
      } else if (!needsOne && random.nextInt(5) == 0) {
        exported.add(name);
        addSeries(name, "other" + level);
      }
    }
    rules.add(Map.of("record", "reader" + index, "expr", read.formatted(name + pick(TESTS))));
  }

  private void addSeries(String metric, String server) {
    for (String job : List.of("x", "y")) {
      for (String code : List.of("x", "y")) {
        String labels =
            "{instance='%s', site='ams', job='%s', code='%s'}".formatted(server, job, code);
        series.add(Map.of("series", metric + labels, "values", random.nextDouble(1, 50) + "+1x3"));
      }
    }
  }

  private <T> T pick(List<T> some) {
    return some.get(random.nextInt(some.size()));
  }

  private void assertPromtoolFindsNothing(List<Object> checks, Path file)
      throws IOException, InterruptedException {
    Path tests = file.resolveSibling("tests.json");
    Path log = file.resolveSibling("log");
    Object test = Map.of("interval", "1m", "input_series", series, "promql_expr_test", checks);
    JSON.writeValue(
        tests.toFile(), Map.of("rule_files", List.of(file.toString()), "tests", List.of(test)));
    int exit =
        new ProcessBuilder("promtool", "test", "rules", tests.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start()
            .waitFor();
    assertThat(exit).as(Files.readString(log)).isZero();
  }
}
