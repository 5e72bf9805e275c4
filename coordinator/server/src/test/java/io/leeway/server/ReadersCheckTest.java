package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.leeway.client.LeewayClient;
import io.leeway.security.Access;
import io.leeway.security.Tokens;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;

@Timeout(120)
@ResourceLock(SecureCluster.LOCK)
class ReadersCheckTest {
  @Test
  void aTokenThatOnlyReadsIsNotLentAShareOfPolling(@TempDir Path dir) throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.admin.restore(Backups.ofIdleSources(400));
      LeewayClient reader =
          cluster.client(cluster.authority.issueToken(new Tokens.Holder("reader", Access.READ)));
      await(() -> catchThrowable(reader::listMetrics) == null, isKnown -> isKnown);
      int fitting = 0;
      while (fitting < 20 && refusalOfPut(cluster.admin, fitting) == null) {
        fitting++;
      }
      String late = polling(fitting);

      assertThat(catchThrowable(() -> reader.checkQuery("late", late, Map.of(), Map.of())))
          .hasMessageContaining("others use");
    }
  }

  private static Throwable refusalOfPut(LeewayClient client, int number) {
    return catchThrowable(() -> client.putQuery("q" + number, polling(number)));
  }

  private static String polling(int number) {
    return "sum(load{site!='none%d'}) within 1 every 200ms".formatted(number);
  }
}
