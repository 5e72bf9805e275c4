package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leeway.client.Answer;
import io.leeway.client.LeewayClient;
import io.leeway.client.Result;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Holds every view of random queries against their watched answers, at coordinators that share the
 * queries. The values are whole numbers that never change, so answers of any beat can be compared.
 */
@Timeout(180)
class ViewsAgreeTest {
  private static final int COORDINATORS = 6;
  private static final int SERVERS = 30;
  private static final int QUERIES = 40;
  private static final List<String> SHAPES =
      List.of(
          "sum(load) + %d within 0.1",
          "max by (instance) (load) + %d within 0.1",
          "min by (site) (load) - %d within 0.1",
          "max(load) > %d.5 within 0.1",
          "max by (instance) (load) > %d.5 within 0.1",
          "max(load) > %d.5 or absent(load) within 0.1",
          "load > %d.5 or absent(load) within 0.1");

  private final Random random = new Random(67);

  @Test
  void everyViewAtEveryCoordinatorSaysWhatTheWatchSaid(@TempDir Path dir) throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      List<CoordinatorHost> hosts = start(cluster);
      LeewayClient client = cluster.client(hosts.get(0));
      List<String> ids = new ArrayList<>();
      for (int number = 0; number < QUERIES; number++) {
        String shape = SHAPES.get(random.nextInt(SHAPES.size()));
        ids.add(client.putQuery("q" + number, shape.formatted(random.nextInt(120))).id());
      }
      Map<String, Answer> watched = new ConcurrentHashMap<>();
      client.watch(
          ids,
          answer -> {
            if (answer.actOn() != null && answer.missing() == 0) {
              watched.put(answer.query(), answer);
            }
          });
      await(watched::size, answered -> answered == QUERIES);

      for (CoordinatorHost host : hosts) {
        Http http = new Http(host.httpAddress());
        assertThat(
                instant(http, "leeway_query_status{query=~'q.*'}")
                    .map(one -> one.at("/metric/query").asText())
                    .distinct())
            .as("the first selection at a coordinator")
            .hasSize(QUERIES);
        LeewayClient reader = cluster.client(host);
        for (Answer answer : watched.values()) {
          checkViews(answer, reader, http);
        }
      }
    }
  }

  private List<CoordinatorHost> start(Cluster cluster) throws Exception {
    List<CoordinatorHost> hosts = new ArrayList<>();
    for (int number = 0; number < COORDINATORS; number++) {
      hosts.add(cluster.coordinator("c" + number));
    }
    LeewayClient client = cluster.client(hosts.get(0));
    client.putMetric(Cluster.LOAD);
    InetSocketAddress relay = cluster.relay("ams", hosts.get(0)).address();
    for (int number = 0; number < SERVERS; number++) {
      cluster.agent("s" + number, relay, random.nextInt(100));
    }
    await(
        client::status,
        seen -> seen.sources() == SERVERS && seen.coordinators().size() == COORDINATORS);
    return hosts;
  }

  /** A busy machine may widen a beat, so each view is given time to show a bounded one. */
  private static void checkViews(Answer watched, LeewayClient reader, Http http) throws Exception {
    String id = watched.query();
    List<Long> highEnds = highEndsOf(watched);
    List<Long> states =
        rounded(
            resultsOf(watched)
                .map(Result::alert)
                .filter(Objects::nonNull)
                .map(state -> state.toString().equalsIgnoreCase("firing") ? 2.0 : 0.0));

    await(() -> highEndsOf(reader.answer(id)), highEnds::equals);
    await(() -> selected(http, "leeway_query_hi", id), highEnds::equals);
    await(() -> scraped(http, "leeway_query_hi", id), highEnds::equals);
    await(() -> selected(http, "leeway_query_alert_state", id), states::equals);
    await(() -> scraped(http, "leeway_query_alert_state", id), states::equals);
    await(
        () -> http.get("/v1/queries/" + id + "/history?limit=1").json().findPath("alert").asText(),
        Objects.toString(watched.alert(), "")::equalsIgnoreCase);
  }

  private static Stream<Result> resultsOf(Answer answer) {
    return Stream.concat(Stream.of(answer), answer.groups().stream());
  }

  private static List<Long> highEndsOf(Answer answer) {
    return rounded(resultsOf(answer).map(Result::hi).filter(Objects::nonNull));
  }

  private static Stream<JsonNode> instant(Http http, String selector) throws Exception {
    return http.get("/api/v1/query?query=" + URLEncoder.encode(selector, UTF_8))
        .json()
        .at("/data/result")
        .valueStream();
  }

  private static List<Long> selected(Http http, String metric, String id) throws Exception {
    return rounded(
        instant(http, "%s{query='%s'}".formatted(metric, id))
            .map(one -> one.at("/value/1").asDouble()));
  }

  private static List<Long> scraped(Http http, String metric, String id) throws Exception {
    return rounded(
        http.get("/metrics/queries")
            .text()
            .lines()
            .filter(line -> line.startsWith(metric + "{") && line.contains("query=\"" + id + "\""))
            .map(line -> Double.valueOf(line.substring(line.indexOf("} ") + 2).split(" ", 2)[0])));
  }

  private static List<Long> rounded(Stream<Double> values) {
    return values.map(Math::round).sorted().toList();
  }
}
