package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leeway.agent.Agent;
import io.leeway.client.ClusterStatus;
import io.leeway.client.LeewayClient;
import io.leeway.server.Http.Reply;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a client without Leeway's library sees as a coordinator, a source and the catalog die. */
@Timeout(180)
class FailoverTest {
  private static final String TOTAL = "?query=total";

  @TempDir Path dir;

  @Test
  void aStreamResumesElsewhereAndIsNeverWrong() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      CoordinatorHost one = cluster.coordinator("c1");
      CoordinatorHost two = cluster.coordinator("c2");
      LeewayClient client = cluster.client(one, two);
      client.putMetric(Cluster.LOAD);
      client.putQuery("total", "sum(load) within 1");
      InetSocketAddress relay = cluster.relay("ams", one).address();
      cluster.agent("s1", relay, 10);
      Agent doomed = cluster.agent("s2", relay, 20);
      ClusterStatus status = await(client::status, seen -> seen.sources() == 2);
      boolean oneOwns = "c1".equals(status.zones().get(0).owner());
      CoordinatorHost owner = oneOwns ? one : two;
      CoordinatorHost survivor = oneOwns ? two : one;

      long resumeUs;
      try (RawWatch watch = new RawWatch(owner.httpAddress(), TOTAL, 0)) {
        await(() -> watch.next("answer"), FailoverTest::isBoundedOverBoth);
        resumeUs = watch.lastId();
      }
      owner.close();

      try (RawWatch watch = new RawWatch(survivor.httpAddress(), TOTAL, resumeUs)) {
        Follower follower = new Follower(watch, resumeUs);
        await(follower::next, seen -> isBoundedOverBoth(seen) && follower.lastUs > resumeUs);
        doomed.close();
        JsonNode widened = await(follower::next, seen -> seen.has("reported"));
        assertThat(widened.get("status").asText()).isEqualTo("widened");
        assertThat(widened.get("missing_sources").toString()).isEqualTo("[\"s2\"]");

        cluster.catalog.close();
        nothingIsAcknowledged(new Http(survivor.httpAddress()));
        await(() -> watch.next("heartbeat"), seen -> !seen.get("healthy").asBoolean());
      }
    }
  }

  private static void nothingIsAcknowledged(Http http) throws Exception {
    Reply write = http.send("DELETE", "/v1/queries/total", "");
    assertThat(write.status()).isEqualTo(503);
    assertThat(write.json().at("/error/code").asText()).isEqualTo("uncertain");
    assertThat(http.get("/v1/queries").status()).isEqualTo(503);
    await(() -> http.get("/readyz").status(), status -> status == 503);
    assertThat(http.get("/v1/queries/total/answer").status()).isEqualTo(503);
    assertThat(http.get("/healthz").status()).isEqualTo(200);
  }

  private static boolean isBoundedOverBoth(JsonNode answer) {
    return answer.get("status").asText().equals("bounded") && answer.get("members").asInt() == 2;
  }

  /** Checks every answer against the order and the truth. */
  private static final class Follower {
    private final RawWatch watch;
    private long lastUs;

    Follower(RawWatch watch, long lastUs) {
      this.watch = watch;
      this.lastUs = lastUs;
    }

    JsonNode next() throws Exception {
      JsonNode answer = watch.next("answer");
      assertThat(answer.get("timestamp_us").asLong()).isGreaterThanOrEqualTo(lastUs);
      lastUs = answer.get("timestamp_us").asLong();
      if (answer.has("lo")) {
        assertThat(30.0).isBetween(answer.get("lo").asDouble(), answer.get("hi").asDouble());
      }
      return answer;
    }
  }
}
