package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leeway.agent.Agent;
import io.leeway.client.LeewayClient;
import io.leeway.relay.host.RelayHost;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a range of Prometheus's API says of the past, once the fleet has changed. */
@Timeout(180)
class PastRangesTest implements ClusterMode {
  private final long startS = Instant.now().getEpochSecond();
  private Cluster cluster;
  private RelayHost relay;
  private LeewayClient client;
  private Http http;
  private Agent second;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    cluster = newCluster(dir);
    CoordinatorHost host = cluster.coordinator("c1");
    relay = cluster.builtInRelay("ams", host);
    client = cluster.client(host);
    http = new Http(host.httpAddress());
    client.putMetric(Cluster.LOAD);
    client.putQuery("all", "sum(load) within 1");
    cluster.agent("first", relay.address(), 10);
    second = cluster.agent("second", relay.address(), 20);
    awaitMembers(2, 0);
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void aRetiredServersPastKeepsItsLabels() throws Exception {
    await(() -> range("load").at("/data/result/1/values").size(), steps -> steps >= 3);

    second.close();
    client.retireSource("second");
    awaitMembers(1, 0);

    assertThat(range("load").at("/data/result"))
        .extracting(series -> series.at("/metric/site").asText())
        .containsExactly("ams", "ams");
  }

  @Test
  void anOutageIsNotShownAsATimeWhenAConditionDidNotHold() throws Exception {
    String condition = "max(load) > 15 tolerate 0 missing";
    await(() -> range(condition).at("/data/result/0/values").size(), steps -> steps >= 1);

    second.close();
    awaitMembers(2, 1);
    long missedUs = client.answer("all").timestampUs();
    await(() -> client.answer("all").timestampUs(), atUs -> atUs > missedUs + 3_000_000);
    cluster.agent("second", relay.address(), 20);
    awaitMembers(2, 0);

    assertThat(range(condition).path("warnings").toString()).contains("had no usable interval");
  }

  @Test
  void stepsWithNoAnswerAreNotShownAsATimeWhenAConditionDidNotHold() throws Exception {
    String condition = "max(load) > 15";
    await(() -> range(condition).at("/data/result/0/values").size(), steps -> steps >= 2);

    assertThat(range(condition).path("warnings").toString()).contains("some steps have no answer");
  }

  private void awaitMembers(int members, int missing) throws Exception {
    await(() -> client.answer("all"), all -> all.members() == members && all.missing() == missing);
  }

  private JsonNode range(String promql) throws Exception {
    return http.get(
            "/api/v1/query_range?step=1&start=%d&end=%d&query=%s"
                .formatted(startS, startS + 180, URLEncoder.encode(promql, UTF_8)))
        .json();
  }
}
