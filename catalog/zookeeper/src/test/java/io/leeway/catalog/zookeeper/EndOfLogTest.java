package io.leeway.catalog.zookeeper;

import static io.leeway.catalog.zookeeper.Nodes.VOLUME_LENGTH;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.CatalogLog;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log's first volume has room for two more entries. */
class EndOfLogTest {
  private static final int START = VOLUME_LENGTH - 2;

  private final LocalMembers members;
  private final List<Reader> readers = new ArrayList<>();

  EndOfLogTest(@TempDir Path dir) {
    members = new LocalMembers(dir, 1);
  }

  @BeforeEach
  void fillTheLog() throws Exception {
    members.runEpoch();
    FileTxnSnapLog files =
        new FileTxnSnapLog(members.folder(1).toFile(), members.folder(1).toFile());
    ZKDatabase database = new ZKDatabase(files);
    long lastZxid = database.loadDataBase();
    DataTree tree = database.getDataTree();
    tree.setCversionPzxid(Nodes.LOG, START, lastZxid);
    files.save(tree, database.getSessionWithTimeOuts(), false);
    database.close();
    members.start(1);
    Reader first = new Reader();
    first.log.compact(START, new byte[1]);
    first.read();
  }

  @AfterEach
  void stop() {
    readers.forEach(reader -> reader.log.close());
    members.close();
  }

  @Test
  void theLogGoesOnForOldReadersAndNewOnesAndThroughARestart() throws Exception {
    Reader writer = readers.get(0);
    Reader other = new Reader();
    for (String entry : List.of("a", "b", "c", "d")) {
      writer.write(entry);
      assertThat(other.read()).contains(entry);
    }
    members.stop(1);
    members.start(1);
    other.write("e");

    List<String> entries = writer.read();
    assertThat(entries.stream().distinct()).containsExactly("a", "b", "c", "d", "e");
    assertThat(new Reader().read()).startsWith(entries.toArray(String[]::new));
    assertThat(readers).allMatch(reader -> reader.inOrder);
  }

  @Test
  void whatALateWriterAddsToAFullVolumeIsNoEntry() throws Exception {
    Reader writer = readers.get(0);
    writer.write("a");
    writer.write("b");

    try (ZooKeeper late = connect()) {
      late.create(
          new Nodes.Volume(0).entryPrefix(),
          "late".getBytes(UTF_8),
          OPEN_ACL_UNSAFE,
          CreateMode.PERSISTENT_SEQUENTIAL);
    }

    assertThat(writer.read()).containsOnly("a", "b");
    writer.write("c");
    assertThat(new Reader().read()).containsOnly("a", "b", "c");
  }

  @Test
  void aSnapshotReplacesEntriesOfBothVolumes() throws Exception {
    Reader writer = readers.get(0);
    for (int i = 0; i < Snapshots.SPARE_ENTRIES + 10; i++) {
      writer.write("w" + i);
    }
    long index = START + (long) writer.read().size();

    writer.log.compact(index, new byte[1]);

    try (ZooKeeper zooKeeper = connect()) {
      long deadlineNs = System.nanoTime() + Client.PATIENCE.toNanos();
      while (zooKeeper.exists(Nodes.entry(VOLUME_LENGTH + 1L), false) != null) {
        assertThat(System.nanoTime()).as("time to drop what was replaced").isLessThan(deadlineNs);
        Thread.sleep(20);
      }
      assertThat(zooKeeper.exists(Nodes.entry(VOLUME_LENGTH), false)).isNull();
    }
    writer.write("last");
    assertThat(new Reader().read()).contains("last").doesNotContain("w0");
    assertThat(readers).allMatch(reader -> reader.inOrder);
  }

  private ZooKeeper connect() throws Exception {
    members.awaitCaughtUp(1);
    return new ZooKeeper(members.config(1).connectString(), 30_000, event -> {});
  }

  /** Unlike a {@link Client}, it keeps only the entries that follow its snapshot. */
  private final class Reader implements CatalogLog.Listener {
    final ZooKeeperLog log =
        new ZooKeeperLog(members.config(1).connectString(), null, null, Runnable::run);
    private final List<String> entries = new CopyOnWriteArrayList<>();
    private final Semaphore arrivals = new Semaphore(0);
    private final Semaphore confirmations = new Semaphore(0);
    private long token;
    private long lastIndex;
    volatile boolean inOrder = true;

    Reader() {
      readers.add(this);
      log.start(this);
    }

    void write(String entry) throws InterruptedException {
      long deadlineNs = System.nanoTime() + Client.PATIENCE.toNanos();
      while (!entries.contains(entry)) {
        assertThat(System.nanoTime()).as("time to write " + entry).isLessThan(deadlineNs);
        arrivals.drainPermits();
        log.append(entry.getBytes(UTF_8));
        boolean unused = arrivals.tryAcquire(200, MILLISECONDS);
      }
    }

    List<String> read() throws InterruptedException {
      log.confirm(++token);
      assertThat(confirmations.tryAcquire(Client.PATIENCE.toSeconds(), SECONDS)).isTrue();
      return List.copyOf(entries);
    }

    @Override
    public void onSnapshot(long index, byte[] snapshot) {
      lastIndex = index;
    }

    @Override
    public void onEntry(long index, byte[] entry) {
      if (index != ++lastIndex) {
        inOrder = false;
      }
      entries.add(new String(entry, UTF_8));
      arrivals.release();
    }

    @Override
    public void onCurrent(long token) {
      confirmations.release();
    }
  }
}
