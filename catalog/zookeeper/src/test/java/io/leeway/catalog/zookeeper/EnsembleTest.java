package io.leeway.catalog.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.zookeeper.data.Stat;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class EnsembleTest {
  /** A thread that waits for a future may run whatever depends on it. */
  @Test
  @ExpectedToFail("bug 971")
  void noWorkOfTheLogsThreadDependsOnAReplyThatAnotherThreadAwaits() throws Exception {
    ScheduledExecutorService loop = Threads.loop("catalog-log");
    try {
      CompletableFuture<Stat> reply = new Ensemble(loop).call(Request.stat(Nodes.LOG));
      loop.submit(() -> {}).get();

      assertThat(reply.getNumberOfDependents()).isZero();
    } finally {
      loop.shutdownNow();
    }
  }
}
