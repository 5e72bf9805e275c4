package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.leeway.agent.Agent;
import io.leeway.client.LeewayClient;
import io.leeway.network.Addresses;
import io.leeway.relay.host.RelayHost;
import io.leeway.security.Access;
import io.leeway.security.Tokens;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;

/**
 * The real promtool reads a coordinator, both directly and through a Prometheus that scrapes it.
 */
@Timeout(180)
class PrometheusIT {
  /** It needs escaping in a selector and in a scrape. */
  private static final String ID = "all \"load\"";

  private static final String LABELS = "{query=\"all \\\"load\\\"\"}";

  private static final String PLAIN_CONFIG =
      """
      global: {scrape_interval: 1s}
      scrape_configs:
        - job_name: leeway-queries
          metrics_path: /metrics/queries
          static_configs: [{targets: ["%s"]}]
      """;

  @TempDir Path dir;

  private record Run(int exitCode, String output) {}

  @BeforeEach
  void needsPrometheus() {
    assumeTrue(
        isInstalled("prometheus") && isInstalled("promtool"),
        "needs prometheus and promtool on the PATH; on Debian: apt-get install prometheus");
  }

  @Test
  void bothWaysShowTheBoundsWhileTheyHoldAndThenOnlyTheStatus() throws Exception {
    try (Cluster cluster = new Cluster(dir.resolve("catalog"))) {
      CoordinatorHost host = cluster.coordinator("c1");
      RelayHost relay = cluster.builtInRelay("ams", host);
      String scraper = Addresses.format(Cluster.freePorts(1));
      Process prometheus =
          startPrometheus(scraper, PLAIN_CONFIG.formatted(host.httpAddress().getAuthority()));
      try {
        LeewayClient client = cluster.client(host);
        client.putMetric(Cluster.LOAD);
        client.putQuery(ID, "avg(load) within 1");
        Agent agent = cluster.agent("s1", relay.address(), 42);
        List<String> servers = List.of(host.httpAddress().toString(), "http://" + scraper);
        for (String server : servers) {
          await(() -> instant(server, "status"), List.of(2.0)::equals);
          assertThat(await(() -> instant(server, "lo"), lo -> !lo.isEmpty()).get(0))
              .isBetween(40.0, 42.0);
        }
        scrapesPassTheLinter(new Http(host.httpAddress()));

        agent.close();
        for (String server : servers) {
          await(() -> instant(server, "status"), List.of(0.0)::equals);
        }
        Run direct = promtool("", "query", "instant", servers.get(0), "leeway_query_hi" + LABELS);
        assertThat(direct.exitCode()).isNotZero();
        assertThat(direct.output()).contains("no such interval to act on");
        assertThat(instant(servers.get(1), "hi")).isEmpty();
        thePastIsStillThere(servers.get(0));
      } finally {
        prometheus.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  @ResourceLock(SecureCluster.LOCK)
  void theDocumentedConfigScrapesASecureClusterWhateverItsLabels() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.start(
          cluster
              .config("s1", cluster.relay.address())
              .label("k8s:zone", "a")
              .label("k8s_zone", "b")
              .label("query", "c")
              .label("job", "d")
              .label("__own", "e"),
          42);
      cluster.admin.putQuery(
          ID, "sum(load) by (k8s:zone, k8s_zone, query, job, instance, __own) within 1");
      String scraper = Addresses.format(Cluster.freePorts(1));
      Process prometheus = startPrometheus(scraper, documentedConfig(cluster));
      try {
        // One series is the whole query's, and one its group's.
        await(() -> instant("http://" + scraper, "status"), List.of(2.0, 2.0)::equals);
        assertThat(
                promtool("", "query", "series", "--match=" + LABELS, "http://" + scraper).output())
            .contains("U__k8s_3a_zone=\"a\"", " k8s_zone=\"b\"");
      } finally {
        prometheus.destroyForcibly().waitFor();
      }
    }
  }

  /** The one in docs/api.md, with this cluster's files and address. */
  private String documentedConfig(SecureCluster cluster) throws IOException {
    String page = Files.readString(Path.of("../../docs/api.md"));
    int start = page.indexOf("scrape_configs:");
    String token = cluster.authority.issueToken(new Tokens.Holder("prometheus", Access.READ));
    Files.writeString(dir.resolve("leeway.token"), token + "\n");
    Files.copy(cluster.keys.authorityCertificate(), dir.resolve("leeway-ca.pem"));
    return page.substring(start, page.indexOf("```", start))
        .replace("/etc/prometheus", dir.toString())
        .replace("c1:7400", cluster.coordinator.httpAddress().getAuthority());
  }

  private static void scrapesPassTheLinter(Http http) throws Exception {
    for (String path : List.of("/metrics", "/metrics/queries")) {
      assertThat(promtool(http.get(path).text(), "check", "metrics")).isEqualTo(new Run(0, ""));
    }
  }

  private static void thePastIsStillThere(String server) throws Exception {
    String status = "leeway_query_status" + LABELS;
    Run range = promtool("", "query", "-o", "json", "range", "--step=500ms", server, status);
    assertThat(Http.JSON.readTree(range.output()).at("/0/values"))
        .map(pair -> pair.get(1).asText())
        .contains("2");
    assertThat(promtool("", "query", "series", "--match=" + LABELS, server).output())
        .contains("leeway_query_lo", "leeway_query_hi", "leeway_query_status");
    assertThat(promtool("", "query", "labels", server, "query").output()).contains(ID);
  }

  /** Nothing, if the server does not reply yet. */
  private static List<Double> instant(String server, String series) throws Exception {
    Run run =
        promtool("", "query", "-o", "json", "instant", server, "leeway_query_" + series + LABELS);
    if (run.exitCode() != 0) {
      assertThat(run.output()).containsAnyOf("connection refused", "503");
      return List.of();
    }
    JsonNode vector = Http.JSON.readTree(run.output());
    return vector.valueStream().map(sample -> sample.at("/value/1").asDouble()).toList();
  }

  private Process startPrometheus(String listen, String config) throws IOException {
    return new ProcessBuilder(
            "prometheus",
            "--config.file=" + Files.writeString(dir.resolve("prometheus.yml"), config),
            "--storage.tsdb.path=" + dir.resolve("tsdb"),
            "--web.listen-address=" + listen)
        .redirectErrorStream(true)
        .redirectOutput(dir.resolve("prometheus.log").toFile())
        .start();
  }

  private static Run promtool(String input, String... arguments) throws Exception {
    List<String> command = Stream.concat(Stream.of("promtool"), Stream.of(arguments)).toList();
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (OutputStream stdin = process.getOutputStream()) {
      stdin.write(input.getBytes(UTF_8));
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Run(process.waitFor(), output);
  }

  private static boolean isInstalled(String program) {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
  }
}
