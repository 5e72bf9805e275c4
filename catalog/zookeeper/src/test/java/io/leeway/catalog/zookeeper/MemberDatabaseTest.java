package io.leeway.catalog.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.quorum.CommitProcessor;
import org.apache.zookeeper.txn.ErrorTxn;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberDatabaseTest {
  @TempDir Path dir;

  @Test
  void theLogIsNotReplayedWhileACommitIsStillBeingApplied() throws Exception {
    MemberDatabase database = new MemberDatabase(new MemberDisk(dir, failure -> {}), dir);
    database.loadDataBase();
    CompletableFuture<Boolean> applied = new CompletableFuture<>();
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    new CommitProcessor(null, "1", false, (thread, code) -> {}) {
      @Override
      public void run() {
        database.processTxn(
            new TxnHeader(1, 1, 1, 1, OpCode.error), new ErrorTxn(), new TxnDigest());
        applied.complete(true);
        finished.completeOnTimeout(true, 300, TimeUnit.MILLISECONDS).join();
      }
    }.start();
    applied.join();

    database.fastForwardDataBase();

    assertThat(finished).isDone();
  }
}
