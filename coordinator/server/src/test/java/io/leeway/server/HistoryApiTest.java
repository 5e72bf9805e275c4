package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leeway.agent.Agent;
import io.leeway.client.Answer;
import io.leeway.client.History;
import io.leeway.client.History.Resolution;
import io.leeway.client.LeewayClient;
import io.leeway.client.Transitions.Transition;
import io.leeway.protocol.time.Clock;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;

/** The history as clients of real coordinators read it. */
class HistoryApiTest {
  private static final Instant LATER = Instant.now().plusSeconds(86_400);

  @TempDir Path dir;

  @Test
  void aNewCoordinatorTellsOfAnIncidentThatARestartedOneSaw() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      CoordinatorHost first = cluster.coordinator("c1");
      LeewayClient client = cluster.client(first);
      client.putMetric(Cluster.LOAD);
      InetSocketAddress relay = cluster.relay("ams", first).address();
      cluster.agent("steady", relay, 10);
      Agent dying = cluster.agent("dying", relay, 20);
      client.putQuery("total", "sum(load) within 1");
      long wholeUs =
          await(() -> client.answer("total"), one -> one.members() == 2 && one.actOn() != null)
              .timestampUs();
      dying.close();
      await(() -> client.answer("total"), one -> "source_silent".equals(one.reason()));
      first.close();
      CoordinatorHost restarted = cluster.coordinator("c1");
      CoordinatorHost second = cluster.coordinator("c2");
      LeewayClient reader = cluster.client(second);
      Http http = new Http(second.httpAddress());

      String span = "/v1/queries/total/history?from_us=" + wholeUs + "&until_us=" + wholeUs;
      JsonNode past =
          await(() -> http.get(span).json(), reply -> reply.path("answers").size() == 1);
      assertThat(past.at("/answers/0/lo").asDouble()).isBetween(29.0, 30.0);
      assertThat(past.path("gaps")).isEmpty();
      assertThat(reader.transitions(List.of(), Instant.EPOCH, LATER, 100).transitions())
          .filteredOn(one -> one.timestampUs() > wholeUs && "source_silent".equals(one.reason()))
          .first()
          .extracting(Transition::coordinator, Transition::missingSources, Transition::missingZones)
          .containsExactly("c1", List.of("dying"), List.of("ams"));
      assertThat(http.get("/v1/transitions?query=total&limit=1").json().path("cut").asBoolean())
          .isTrue();
      assertThat(http.get("/v1/queries/total/history?resolution=hour").text()).contains("summary");
      History all = reader.history("total", Map.of(), Instant.EPOCH, LATER, Resolution.BEAT, 99);
      History last = reader.history("total", Map.of(), Instant.EPOCH, LATER, Resolution.BEAT, 1);
      assertThat(last.answers()).hasSize(1).doesNotContain(all.answers().get(0));
      long secondUs = all.answers().get(1).timestampUs();
      JsonNode latest = http.get("/v1/queries/total/history?limit=1&until_us=" + secondUs).json();
      assertThat(latest.at("/answers/0/timestamp_us").asLong()).isEqualTo(secondUs);

      reader.deleteQuery("total");
      assertThat(http.get(span).json().path("answers")).as("bug 5552").hasSize(1);
      reader.putQuery("total", "sum(load) within 1");

      restarted.close();
      JsonNode lacking = http.get("/v1/queries/total/history?from_us=" + wholeUs).json();
      assertThat(lacking.path("unanswered").toString()).isEqualTo("[\"c1\"]");
      assertThat(lacking.at("/gaps/0/from_us").asLong()).isEqualTo(wholeUs);
    }
  }

  @Test
  void aRecordedNameIsSelectedAsInPrometheus() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      LeewayClient client = cluster.client(host);
      client.putMetric(Cluster.LOAD);
      Agent agent = cluster.agent("s1", cluster.builtInRelay("ams", host).address(), 10);
      for (String kind : List.of("", "-2")) {
        String source = "{\"labels\":{\"kind\":\"k" + kind + "\"}}";
        client.putQuery(
            "site:load" + kind,
            "sum by (site) (load) + " + kind.length() + " within 0.01",
            Map.of(),
            Map.of("leeway_rule_file", "a.yml", "leeway_rule", source));
      }
      Http http = new Http(host.httpAddress());
      await(() -> instant(http, "site:load").at("/data/result").size(), series -> series == 2);
      double seconds = Clock.SYSTEM.wallUs() / 1e6;

      JsonNode one = instant(http, "site:load{kind='k-2',site=~'a.*'}").at("/data/result");
      assertThat(one).hasSize(1);
      assertThat(one.at("/0/metric").toString())
          .isEqualTo("{\"__name__\":\"site:load\",\"kind\":\"k-2\",\"site\":\"ams\"}");
      assertThat(one.at("/0/value/1").asDouble()).isBetween(11.99, 12.01);
      assertThat(instant(http, "site:load{kind='none'}").at("/data/result").toString())
          .isEqualTo("[]");
      assertThat(http.get("/api/v1/label/kind/values?match%5B%5D=site:load").text())
          .contains("[\"k\",\"k-2\"]");
      assertThat(http.get("/api/v1/label/__name__/values").text()).contains("\"site:load\"");
      assertThat(http.get("/api/v1/label/__name__/values?recorded=false").text())
          .contains("\"load\"")
          .doesNotContain("site:load");

      agent.close();
      await(() -> instant(http, "site:load").path("error").asText(), it -> it.contains("act on"));
      String range = "/api/v1/query_range?query=site:load&step=1&start=%.3f&end=%.3f";
      JsonNode graph = http.get(range.formatted(seconds, Clock.SYSTEM.wallUs() / 1e6 + 2)).json();
      assertThat(graph.at("/data/result/0/values/0/1").asDouble()).isBetween(9.99, 10.01);
      assertThat(graph.path("warnings").toString()).contains("left out");
    }
  }

  @Test
  void aCoordinatorThatCannotKeepHistoryAnswersAndItsStatusSaysSo() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      Files.writeString(Files.createDirectories(cluster.stateDir("c1")).resolve("timeline"), "");
      CoordinatorHost host = cluster.coordinator("c1");
      LeewayClient client = cluster.client(host);
      client.putMetric(Cluster.LOAD);
      cluster.agent("s1", cluster.builtInRelay("ams", host).address(), 10);
      client.putQuery("total", "sum(load) within 1");

      await(() -> client.answer("total"), one -> one.status() == Answer.Status.BOUNDED);
      Http http = new Http(host.httpAddress());
      await(
          () -> instant(http, "leeway_query_usable_hi{query='total'}").at("/data/result").size(),
          series -> series == 1);
      await(
          () -> client.status().warnings().toString(), all -> all.contains("c1 keeps no history"));
    }
  }

  @Test
  @ResourceLock(SecureCluster.LOCK)
  void coordinatorsWithCredentialsReadEachOthersHistory() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.startCoordinator("c2", dir.resolve("state"));
      cluster.admin.putQuery("total", "sum(load) within 1");

      // The first has no state_dir, so all that it gives of transitions is the second's.
      await(
          () -> cluster.admin.transitions(List.of("total"), Instant.EPOCH, LATER, 9),
          found -> !found.transitions().isEmpty() && found.unanswered().equals(List.of("c1")));
    }
  }

  private static JsonNode instant(Http http, String selector) throws Exception {
    return http.get("/api/v1/query?query=" + URLEncoder.encode(selector, UTF_8)).json();
  }
}
