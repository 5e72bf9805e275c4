package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.client.Alert;
import io.leeway.client.LeewayClient;
import io.leeway.server.alerting.AlertingOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Alerts fire and are deleted at random, while an Alertmanager with a slow clock fails, stalls and
 * refuses one of them.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RandomDeliveriesTest {
  private static final String FIRING = "max(load) > 900 tolerate 1 missing";
  private static final Duration CLOCK_LAG = Duration.ofSeconds(25);

  @Test
  void inTheCalmAlertmanagerHasJustTheOpenPagesAndHasSeenEachOneStart(@TempDir Path dir)
      throws Exception {
    Random random = new Random(1);
    try (FakeAlertmanager alertmanager = new FakeAlertmanager();
        Cluster cluster =
            new Cluster(
                dir,
                new AlertingOptions(List.of(alertmanager.url()), Map.of(), Duration.ofHours(1)))) {
      alertmanager.clockLag = CLOCK_LAG;
      alertmanager.refusedName = "Refused";
      CoordinatorHost host = cluster.coordinator("c1");
      LeewayClient client = cluster.client(host);
      client.putMetric(Cluster.LOAD);
      cluster.agent("hot", cluster.relay("ams", host).address(), 950);
      client.putQuery("Refused", FIRING);

      Map<String, Boolean> isOpen = new TreeMap<>();
      for (int step = 0; step < 8; step++) {
        int fault = random.nextInt(4);
        alertmanager.isDown = fault == 0;
        alertmanager.timesOutOnEnds = fault == 1;
        alertmanager.postsResume =
            new CompletableFuture<Void>()
                .completeOnTimeout(null, fault == 2 ? 4 : 0, TimeUnit.SECONDS);
        String id = "Hot" + random.nextInt(5);
        client.putQuery(id, FIRING);
        await(() -> client.answer(id).alert(), Alert.FIRING::equals);
        isOpen.put(id, true);
        String ended = "Hot" + random.nextInt(5);
        if (isOpen.replace(ended, true, false)) {
          client.deleteQuery(ended);
        }
      }
      alertmanager.isDown = false;
      alertmanager.timesOutOnEnds = false;
      Thread.sleep(CLOCK_LAG.toMillis());

      assertThat(isOpen).containsValues(true, false);
      for (Map.Entry<String, Boolean> alert : isOpen.entrySet()) {
        await(() -> alertmanager.starts(alert.getKey()), starts -> starts > 0);
        await(
            () -> alertmanager.active(alert.getKey()),
            pages -> pages.size() == (alert.getValue() ? 1 : 0));
      }
    }
  }
}
