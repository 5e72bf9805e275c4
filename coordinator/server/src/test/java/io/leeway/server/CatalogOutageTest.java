package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leeway.agent.Agent;
import io.leeway.catalog.zookeeper.CatalogMember;
import io.leeway.client.LeewayClient;
import io.leeway.protocol.time.Timetable;
import io.leeway.server.alerting.AlertingOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What real clients and an Alertmanager get while the catalog is down, and afterwards. */
@Timeout(180)
class CatalogOutageTest {
  private static final String UNREACHABLE = "LeewayCatalogUnreachable";

  @TempDir Path dir;

  @Test
  void readsStayInOrderAndAnAlertPagesAndEndsOnceTheCatalogIsBack() throws Exception {
    try (FakeAlertmanager alertmanager = new FakeAlertmanager();
        Cluster cluster =
            new Cluster(
                dir,
                new AlertingOptions(
                    List.of(alertmanager.url()), Map.of(), Duration.ofSeconds(1)))) {
      CoordinatorHost one = cluster.coordinator("c1");
      CoordinatorHost other = cluster.coordinator("c2");
      List<Http> both = List.of(new Http(one.httpAddress()), new Http(other.httpAddress()));
      LeewayClient client = cluster.client(one);
      client.putMetric(Cluster.LOAD);
      Agent agent = cluster.agent("s1", cluster.relay("ams", one).address(), 100);
      client.putQuery("Hot", "max(load) > 900");
      client.putQuery("often", "sum(load) within 1 every 600ms");
      for (Http http : both) {
        await(() -> http.get("/readyz").status(), status -> status == 200);
        await(() -> http.get("/v1/queries/often/answer").text(), text -> text.contains("bounded"));
      }

      cluster.catalog.close();
      await(() -> alertmanager.active(UNREACHABLE), active -> !active.isEmpty());
      agent.gauge(Cluster.LOAD.name()).set(950);
      await(() -> alertmanager.active("Hot"), active -> !active.isEmpty());
      agent.gauge(Cluster.LOAD.name()).set(100);
      long lastUs = 0;
      for (int read = 0; read < 4; read++) {
        String path = "/v1/queries/often/answer?fresh=" + (read == 2);
        JsonNode answer = both.get(read % 2).get(path).json();
        long timestampUs = answer.get("timestamp_us").asLong();
        assertThat(timestampUs).isGreaterThanOrEqualTo(lastUs).matches(Timetable.DEFAULT::isBeat);
        lastUs = timestampUs;
      }
      assertThat(both.get(0).get("/v1/queries").text()).contains("often");
      assertThat(both.get(0).get("/readyz").status()).isEqualTo(200);
      assertThat(both.get(0).send("DELETE", "/v1/queries/none", "").status()).isEqualTo(503);
      assertThat(alertmanager.active("Hot")).hasSize(1);
      assertThat(both.get(0).get("/v1/pages").json().at("/open/Hot").asInt()).isEqualTo(1);

      cluster.own(CatalogMember.start(cluster.catalogConfig));
      await(() -> alertmanager.active("Hot"), List::isEmpty);
      await(() -> alertmanager.active(UNREACHABLE), List::isEmpty);
    }
  }
}
