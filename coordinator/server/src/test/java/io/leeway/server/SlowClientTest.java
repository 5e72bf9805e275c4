package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leeway.client.LeewayClient;
import io.leeway.relay.host.RelayHost;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SlowClientTest implements ClusterMode {
  /** With long ids, that is 120 kB an instant: a few instants fill the sockets' buffers. */
  private static final int QUERIES = 400;

  private static final int INSTANTS = 16;

  @TempDir Path dir;

  @Test
  void aClientThatStopsReadingSkipsToTheNewestAndDelaysNobody() throws Exception {
    try (Cluster cluster = newCluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      RelayHost relay = cluster.builtInRelay("ams", host);
      LeewayClient client = cluster.client(host);
      client.putMetric(Cluster.LOAD);
      cluster.agent("s1", relay.address(), 10);
      IntStream.range(0, QUERIES)
          .forEach(i -> client.putQuery(id(i), "sum(load) within 1 every 250ms"));
      await(() -> client.answer(id(0)), seen -> seen.members() == 1);

      try (RawWatch slow = new RawWatch(host.httpAddress(), "", 0);
          RawWatch quick = new RawWatch(host.httpAddress(), "?query=" + id(0), 0)) {
        List<Long> quickSaw = new ArrayList<>();
        while (quickSaw.stream().distinct().count() < INSTANTS) {
          quickSaw.add(quick.next("answer").get("timestamp_us").asLong());
        }
        List<Long> slowSaw = readUntil(slow, quickSaw.get(quickSaw.size() - 1));

        assertThat(slowSaw).isSorted().doesNotContain(quickSaw.get(quickSaw.size() - 4));
      }
      Http http = new Http(host.httpAddress());
      await(() -> http.get("/metrics").text(), text -> text.contains("leeway_watches 0"));
    }
  }

  private static List<Long> readUntil(RawWatch watch, long untilUs) throws Exception {
    List<Long> timestamps = new ArrayList<>();
    while (timestamps.isEmpty() || timestamps.get(timestamps.size() - 1) < untilUs) {
      JsonNode answer = watch.next("answer");
      if (answer.get("query").asText().equals(id(0))) {
        timestamps.add(answer.get("timestamp_us").asLong());
      }
    }
    return timestamps;
  }

  private static String id(int number) {
    return "%0100d".formatted(number);
  }
}
