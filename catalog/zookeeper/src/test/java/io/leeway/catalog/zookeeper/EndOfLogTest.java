package io.leeway.catalog.zookeeper;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.CatalogLog;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The log has had as many entries as ZooKeeper can number. */
class EndOfLogTest implements CatalogLog.Listener {
  private static final byte[] BYTES = {1};

  private final Semaphore entries = new Semaphore(0);
  private final Semaphore confirmations = new Semaphore(0);
  private final LocalMembers members;
  private final ZooKeeperLog log;

  EndOfLogTest(@TempDir Path dir) {
    members = new LocalMembers(dir, 1);
    log = new ZooKeeperLog(members.config(1).connectString(), null, Runnable::run);
  }

  @BeforeEach
  void fillTheLog() throws Exception {
    members.runEpoch();
    FileTxnSnapLog files =
        new FileTxnSnapLog(members.folder(1).toFile(), members.folder(1).toFile());
    ZKDatabase database = new ZKDatabase(files);
    long lastZxid = database.loadDataBase();
    DataTree tree = database.getDataTree();
    tree.setCversionPzxid(Nodes.LOG, Integer.MAX_VALUE, lastZxid);
    files.save(tree, database.getSessionWithTimeOuts(), false);
    database.close();
    members.start(1);
    log.start(this);
    log.compact(Integer.MAX_VALUE, BYTES);
    assertConfirms(1);
  }

  @AfterEach
  void stop() {
    log.close();
    members.close();
  }

  @Test
  @ExpectedToFail("Bug 120: the log ends at 2^31 entries")
  void anotherEntryIsTaken() throws InterruptedException {
    log.append(BYTES);

    assertThat(entries.tryAcquire(1, SECONDS)).isTrue();
  }

  /** Had ZooKeeper's count wrapped round, the member would take its folder for damaged. */
  @Test
  void itCanStillBeReadForABackup() throws Exception {
    log.append(BYTES);
    assertConfirms(2);
    members.stop(1);

    members.start(1);

    assertConfirms(3);
  }

  @Override
  public void onSnapshot(long index, byte[] snapshot) {}

  @Override
  public void onEntry(long index, byte[] entry) {
    entries.release();
  }

  @Override
  public void onCurrent(long token) {
    confirmations.release();
  }

  private void assertConfirms(long token) throws InterruptedException {
    log.confirm(token);
    assertThat(confirmations.tryAcquire(Client.PATIENCE.toSeconds(), SECONDS)).isTrue();
  }
}
