package io.leeway.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.security.Credentials;
import io.leeway.security.Role;
import io.leeway.server.alerting.AlertingOptions;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.opentest4j.TestAbortedException;

/** The rules and the dashboard that are shipped for Leeway itself. */
class MonitoringFilesTest {
  private static final Path FOLDER = Path.of("../../packaging/monitoring");
  private static final Path RULES = FOLDER.resolve("leeway-rules.yml");
  private static final Path DASHBOARD = FOLDER.resolve("leeway-dashboard.json");
  private static final Pattern METRIC_NAME = Pattern.compile("\\b(leeway|jvm)_\\w+");

  @TempDir Path dir;

  @Test
  void promtoolAcceptsTheRulesAndTheirTests() throws Exception {
    assertPromtoolAccepts("check", RULES);
    assertPromtoolAccepts("test", FOLDER.resolve("leeway-rules.test.yml"));
  }

  @Test
  void promtoolAcceptsTheDashboardsExpressions() throws Exception {
    List<String> expressions = Http.JSON.readTree(DASHBOARD.toFile()).findValuesAsText("expr");
    List<Map<String, String>> rules =
        IntStream.range(0, expressions.size())
            .mapToObj(
                i ->
                    Map.of(
                        "record",
                        "panel_" + i,
                        "expr",
                        expressions.get(i).replace("$__rate_interval", "1m")))
            .toList();
    Path file = dir.resolve("panels.yml");
    Http.JSON.writeValue(
        file.toFile(), Map.of("groups", List.of(Map.of("name", "panels", "rules", rules))));

    assertThat(expressions).isNotEmpty();
    assertPromtoolAccepts("check", file);
  }

  @Test
  @ResourceLock(SecureCluster.LOCK)
  void aCoordinatorServesEveryMetricThatTheyName() throws Exception {
    List<String> named =
        METRIC_NAME
            .matcher(Files.readString(RULES) + Files.readString(DASHBOARD))
            .results()
            .map(MatchResult::group)
            .distinct()
            .toList();
    AlertingOptions alerting =
        new AlertingOptions(
            List.of(URI.create("http://127.0.0.1:1")), Map.of(), Duration.ofMinutes(1));

    try (SecureCluster cluster = new SecureCluster(dir, alerting)) {
      List<String> served = scrape(cluster).lines().map(line -> line.split("[{ ]", 2)[0]).toList();

      assertThat(served).containsAll(named);
      assertThat(named).contains("leeway_alertmanager_up");
    }
  }

  private static String scrape(SecureCluster cluster) throws Exception {
    Credentials trust = Credentials.open(cluster.keys.coordinator(), Role.COORDINATOR);
    HttpRequest request =
        HttpRequest.newBuilder(cluster.coordinator.httpAddress().resolve("/metrics"))
            .header(
                "Authorization", "Bearer " + Files.readString(cluster.keys.adminToken()).strip())
            .build();
    HttpClient http =
        HttpClient.newBuilder().sslContext(trust.contextFor(Role.COORDINATOR)).build();
    return http.send(request, BodyHandlers.ofString()).body();
  }

  private static void assertPromtoolAccepts(String verb, Path file) throws Exception {
    Process promtool;
    try {
      promtool =
          new ProcessBuilder("promtool", verb, "rules", file.toString())
              .redirectErrorStream(true)
              .start();
    } catch (IOException e) {
      throw new TestAbortedException(
          "needs promtool on the PATH; on Debian: apt-get install prometheus", e);
    }
    String output = new String(promtool.getInputStream().readAllBytes(), UTF_8);
    assertThat(promtool.waitFor()).as(output).isZero();
  }
}
