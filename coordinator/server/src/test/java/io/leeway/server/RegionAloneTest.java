package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leeway.agent.Source;
import io.leeway.client.TlsTrust;
import io.leeway.protocol.time.Timetable;
import io.leeway.security.Identity.Pin;
import io.leeway.server.alerting.AlertingOptions;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;

/** A coordinator reaches the witnesses of one site, and neither the catalog nor its peer. */
@Timeout(180)
@ResourceLock(SecureCluster.LOCK)
class RegionAloneTest {
  @TempDir Path dir;

  @Test
  void itServesReadsOfItsOwnSiteAndPagesForIt() throws Exception {
    try (FakeAlertmanager alertmanager = new FakeAlertmanager();
        SecureCluster cluster =
            new SecureCluster(
                dir,
                new AlertingOptions(
                    List.of(alertmanager.url()), Map.of(), Duration.ofSeconds(1)))) {
      Reader reader = Reader.of(cluster);
      cluster.relay("b");
      cluster.authority.issueRelay("fra", List.of(new Pin("site", "fra")));
      cluster.relay("fra", "lone", cluster.keys.relay("fra"));
      CoordinatorHost peer = cluster.startCoordinator("c2", null);
      Source source = cluster.start(cluster.config("s1", cluster.relay.address()), 100);
      cluster.admin.putQuery("own", "sum(load{site=\"ams\"}) within 1");
      cluster.admin.putQuery("fleet", "sum(load) within 1");
      cluster.admin.putQuery("Hot", "max(load{site=\"ams\"}) > 900");
      cluster.admin.putQuery("HotAnywhere", "max(load) > 900");
      await(source::isReady, isReady -> isReady);
      await(
          () -> reader.get("/v1/status").body(),
          status -> List.of("ams/b", "\"fra\"", "\"c2\"").stream().allMatch(status::contains));
      peer.close();
      // Relays are recorded within a second, and are then told a current revision within a beat.
      long toldUs = reader.timestampOf("own") + 4 * Timetable.DEFAULT.beatUs();
      await(() -> reader.timestampOf("own"), timestampUs -> timestampUs >= toldUs);

      cluster.catalog.close();
      await(() -> alertmanager.active("LeewayCatalogUnreachable"), active -> !active.isEmpty());
      source.gauge(Cluster.LOAD.name()).set(950);
      await(() -> alertmanager.active("Hot"), active -> !active.isEmpty());
      await(() -> alertmanager.active("HotAnywhere"), active -> !active.isEmpty());

      await(() -> reader.get("/readyz").statusCode(), status -> status == 200);
      await(() -> reader.answerTo("own").path("lo").asDouble(), lo -> lo > 900);
      for (String other : List.of("fleet", "unknown")) {
        assertThat(reader.get("/v1/queries/" + other + "/answer").statusCode()).isEqualTo(503);
      }
    }
  }

  /** Makes plain reads, which do not say what they have seen. */
  private record Reader(SecureCluster cluster, HttpClient http) {
    static Reader of(SecureCluster cluster) throws Exception {
      return new Reader(
          cluster,
          HttpClient.newBuilder()
              .sslContext(TlsTrust.inAuthority(cluster.keys.authorityCertificate()))
              .build());
    }

    HttpResponse<String> get(String path) throws Exception {
      String token = Files.readString(cluster.keys.adminToken()).strip();
      return http.send(
          HttpRequest.newBuilder(cluster.coordinator.httpAddress().resolve(path))
              .header("Authorization", "Bearer " + token)
              .build(),
          BodyHandlers.ofString());
    }

    JsonNode answerTo(String query) throws Exception {
      return Http.JSON.readTree(get("/v1/queries/" + query + "/answer").body());
    }

    long timestampOf(String query) throws Exception {
      return await(() -> answerTo(query).path("timestamp_us").asLong(), atUs -> atUs > 0);
    }
  }
}
