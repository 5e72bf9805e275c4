package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.client.LeewayClient;
import io.leeway.network.EventLoops;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One client puts numbered queries in turn, while another takes backups. */
@Timeout(120)
class BackupUnderWritesTest {
  private static final int QUERIES = 40;
  private static final Pattern ID = Pattern.compile("\"numbered(\\d+)\"");

  private final AtomicInteger acknowledged = new AtomicInteger();
  private Cluster cluster;
  private LeewayClient writer;
  private LeewayClient reader;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    cluster = new Cluster(dir);
    CoordinatorHost host = cluster.coordinator("c1", cluster.own(new EventLoops("coordinator", 1)));
    writer = cluster.client(host);
    reader = cluster.client(host);
    Http http = new Http(host.httpAddress());
    await(() -> http.get("/readyz").status(), status -> status == 200);
    writer.putMetric(Cluster.LOAD);
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void eachBackupHasEveryWriteThatWasAcknowledgedBeforeItAndNoGap() throws Exception {
    CompletableFuture<Void> writes = CompletableFuture.runAsync(this::putAll);
    while (!writes.isDone()) {
      checkABackup();
      Thread.sleep(20);
    }
    writes.get();
    checkABackup();
  }

  private void putAll() {
    for (int number = 0; number < QUERIES; number++) {
      writer.putQuery("numbered" + number, "sum(load) within 5%");
      acknowledged.incrementAndGet();
    }
  }

  private void checkABackup() {
    int before = acknowledged.get();
    List<Integer> saved =
        ID.matcher(reader.backup())
            .results()
            .map(id -> Integer.parseInt(id.group(1)))
            .sorted()
            .toList();

    assertThat(saved)
        .hasSizeGreaterThanOrEqualTo(before)
        .isEqualTo(IntStream.range(0, saved.size()).boxed().toList());
  }
}
