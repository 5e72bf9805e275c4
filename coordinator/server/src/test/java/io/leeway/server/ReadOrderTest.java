package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.client.LeewayClient;
import io.leeway.client.Settings;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.Timetable;
import io.leeway.server.Http.Reply;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A plain read is given nothing older than what another coordinator may already have given. */
@Timeout(90)
class ReadOrderTest implements ClusterMode {
  private static final String ANSWER = "/v1/queries/total/answer";

  @Test
  void aReadWaitsForTheLatestBeatOrForWhatItsClientHasSeen(@TempDir Path dir) throws Exception {
    try (Cluster cluster = newCluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      LeewayClient client = cluster.client(host);
      Http http = new Http(host.httpAddress());
      client.putMetric(Cluster.LOAD);
      // With no relay for its member, the answer for each beat comes long after the beat.
      client.restore(Backups.ofIdleSources(1));
      client.putQuery("total", "sum(load) within 1");
      await(() -> client.answer("total"), answer -> answer.members() == 1);

      long beatUs = Timetable.DEFAULT.beatAfter(Clock.SYSTEM.wallUs());
      TimeUnit.MICROSECONDS.sleep(beatUs + 1_000 - Clock.SYSTEM.wallUs());
      assertThat(timestampOf(http, ANSWER)).isGreaterThanOrEqualTo(beatUs);

      long seenUs = Timetable.DEFAULT.beatAfter(Clock.SYSTEM.wallUs());
      assertThat(timestampOf(http, ANSWER + "?after_us=" + seenUs)).isGreaterThanOrEqualTo(seenUs);

      host.close();
      Http restarted = new Http(cluster.coordinator("c1").httpAddress());
      assertThat(timestampOf(restarted, ANSWER)).isGreaterThanOrEqualTo(seenUs);
    }
  }

  @Test
  void aSelectionOfAnswersWaitsForThePresentBeat(@TempDir Path dir) throws Exception {
    assertThatASelectionWaits(dir, "sum(load) within 1", 0);
  }

  @Test
  void aSelectionOfAnswersWaitsForAnInstantBetweenBeats(@TempDir Path dir) throws Exception {
    assertThatASelectionWaits(dir, "sum(load) within 1 every 1s", Timetable.DEFAULT.beatUs() / 2);
  }

  private void assertThatASelectionWaits(Path dir, String query, long afterBeatUs)
      throws Exception {
    try (Cluster cluster = newCluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      LeewayClient client = cluster.client(host);
      client.putMetric(Cluster.LOAD);
      cluster.agent("a", cluster.builtInRelay("ams", host).address(), 10);
      client.putQuery("total", query);
      await(() -> client.answer("total"), answer -> answer.members() == 1 && answer.missing() == 0);
      Http http = new Http(host.httpAddress());
      String selection = "/api/v1/query?query=leeway_query_timestamp_seconds";
      http.get(selection);

      long instantUs = Timetable.DEFAULT.beatAfter(Clock.SYSTEM.wallUs()) + afterBeatUs;
      TimeUnit.MICROSECONDS.sleep(instantUs + 1_000 - Clock.SYSTEM.wallUs());
      double seconds = http.get(selection).json().at("/data/result/0/value/1").asDouble();

      assertThat(Math.round(seconds * 1_000)).isGreaterThanOrEqualTo(instantUs / 1_000);
    }
  }

  @Test
  void aReadFollowsAFreshAnswerThatItsCoordinatorNeverHeardOf(@TempDir Path dir) throws Exception {
    try (Cluster cluster = newCluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      LeewayClient client = cluster.client(host);
      client.putMetric(Cluster.LOAD);
      client.putQuery("total", "sum(load) within 1");
      // Beats are then so rare that the next one is unlikely to hide a step back.
      client.putSettings(new Settings(60_000, 0, 1));
      long freshUs = timestampOf(new Http(host.httpAddress()), ANSWER + "?fresh=true");

      host.close();
      Http restarted = new Http(cluster.coordinator("c1").httpAddress());

      assertThat(timestampOf(restarted, ANSWER)).isGreaterThanOrEqualTo(freshUs);
    }
  }

  @Test
  void aReadFollowsTheBeatsOfTheFormerLease(@TempDir Path dir) throws Exception {
    try (Cluster cluster = newCluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      LeewayClient client = cluster.client(host);
      client.putMetric(Cluster.LOAD);
      long putUs = Clock.SYSTEM.wallUs();
      client.putQuery("total", "sum(load) within 1");
      Http http = new Http(host.httpAddress());
      long seenUs =
          await(() -> timestampOf(http, ANSWER), us -> us > putUs + Timetable.DEFAULT.beatUs());
      client.putSettings(new Settings(60_000, 0, 1));

      host.close();
      Http restarted = new Http(cluster.coordinator("c1").httpAddress());

      assertThat(timestampOf(restarted, ANSWER)).isGreaterThanOrEqualTo(seenUs);
    }
  }

  private static long timestampOf(Http http, String path) throws Exception {
    Reply reply = await(() -> http.get(path), seen -> seen.status() != 503);
    return Http.JSON.readTree(reply.text()).path("timestamp_us").asLong();
  }

  @Test
  void aReadThatMustWaitForTheNextBeatOutlastsALongOne(@TempDir Path dir) throws Exception {
    try (Cluster cluster = newCluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      Http http = new Http(host.httpAddress());
      cluster.client(host).putMetric(Cluster.LOAD);
      String settings = "{\"lease_ms\":5000,\"retire_after_ms\":0}";
      assertThat(http.send("PUT", "/v1/settings", settings).status()).isEqualTo(200);
      cluster.client(host).putQuery("total", "sum(load) within 1");
      await(
          () -> http.get(ANSWER),
          reply -> reply.status() == 200 && !reply.text().contains("no_current_answer"));

      long seenUs = timestampOf(http, ANSWER);
      for (int beat = 0; beat < 2; beat++) {
        long nextUs = new Timetable(5_000_000).beatAfter(seenUs);
        seenUs = http.get(ANSWER + "?after_us=" + nextUs).json().path("timestamp_us").asLong();
        assertThat(seenUs).isGreaterThanOrEqualTo(nextUs);
      }
    }
  }
}
