package io.leeway.catalog.zookeeper;

import io.leeway.protocol.seal.WholeFiles;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import org.jspecify.annotations.Nullable;

/**
 * ZooKeeper's files, with four additions: it knows how far they durably reach, it syncs their
 * folder, it deletes those that are no longer needed, and after one failed write it refuses all
 * others. Left alone, ZooKeeper would rejoin after a failed write and carry on with the same torn
 * file.
 */
final class MemberDisk extends FileTxnSnapLog {
  private static final int SNAPSHOTS_KEPT = 3;

  interface Action {
    void run() throws IOException;
  }

  private interface Write<T> {
    T run() throws IOException;
  }

  private final Consumer<IOException> onFailure;
  private final AcknowledgedFile acknowledged;
  private volatile boolean isOnlyCopy;
  private volatile @Nullable IOException failure;
  private volatile long appendedZxid;
  private volatile long durableZxid;

  /** Whether the next transaction begins a log file. */
  private volatile boolean betweenLogs = true;

  MemberDisk(Path dir, Consumer<IOException> onFailure) throws IOException {
    super(dir.toFile(), dir.toFile());
    this.onFailure = onFailure;
    this.acknowledged = new AcknowledgedFile(dir);
    WholeFiles.sync(dir);
  }

  /** Readies the files to be loaded. A member that has others learns from them what it has lost. */
  void recover(boolean isOnlyCopy) throws IOException {
    this.isOnlyCopy = isOnlyCopy;
    if (!isOnlyCopy) {
      acknowledged.delete();
    }
    LogTail.repair(getSnapDir(), isOnlyCopy, acknowledged);
  }

  /** Refuses a history that is known to lack an acknowledged write. */
  void requireWhole(long lastZxid) throws IOException {
    acknowledged.requireReachedBy(lastZxid);
  }

  /** No transaction beyond this one has been acknowledged. */
  long durableZxid() {
    return durableZxid;
  }

  /** Says where the files end, at a moment when nothing is being written. */
  void settleAt(long zxid) {
    appendedZxid = zxid;
    durableZxid = zxid;
  }

  @Override
  public boolean append(Request request) throws IOException {
    boolean appended = write(() -> super.append(request));
    if (appended) {
      appendedZxid = request.getHdr().getZxid();
      if (betweenLogs) {
        betweenLogs = false;
        perform(this::syncFolder);
      }
    }
    return appended;
  }

  @Override
  public void commit() throws IOException {
    long zxid = appendedZxid;
    perform(super::commit);
    if (isOnlyCopy) {
      perform(() -> acknowledged.record(zxid));
    }
    durableZxid = zxid;
  }

  @Override
  public void rollLog() throws IOException {
    perform(super::rollLog);
    betweenLogs = true;
  }

  /**
   * Removes what follows a transaction. ZooKeeper's own truncation would leave it in snapshots, and
   * would keep one transaction too many if only a snapshot holds the given one.
   */
  void dropAfter(long zxid) throws IOException {
    rollLog();
    performAndSyncFolder(
        () -> {
          for (File file : Objects.requireNonNull(getSnapDir().listFiles())) {
            if (Util.getZxidFromName(file.getName(), "snapshot") > zxid) {
              Files.delete(file.toPath());
            }
          }
          LogTail.cutAfter(zxid, getSnapDir());
        });
    settleAt(zxid);
  }

  /**
   * A failure is unchecked, because ZooKeeper answers an {@link IOException} by ending the process,
   * even if the member was only being closed. The failed write stops the member anyway.
   */
  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync) {
    try {
      // Always synced, because older files are deleted next.
      File snapshot = write(() -> super.save(tree, sessions, true));
      perform(this::syncFolder);
      perform(this::purge);
      return snapshot;
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  /** Runs something that writes to this disk, unless an earlier write has failed. */
  void perform(Action action) throws IOException {
    write(
        () -> {
          action.run();
          return true;
        });
  }

  /** For an action that makes or renames a file, whose name must outlast a loss of power. */
  void performAndSyncFolder(Action action) throws IOException {
    perform(action);
    perform(this::syncFolder);
  }

  private void syncFolder() throws IOException {
    WholeFiles.sync(getSnapDir().toPath());
  }

  private <T> T write(Write<T> write) throws IOException {
    if (failure != null) {
      throw new IOException("an earlier write failed", failure);
    }
    try {
      return write.run();
    } catch (IOException e) {
      failure = e;
      onFailure.accept(e);
      throw e;
    }
  }

  private void purge() throws IOException {
    List<File> kept = findNValidSnapshots(SNAPSHOTS_KEPT);
    if (kept.size() < SNAPSHOTS_KEPT) {
      return;
    }
    long oldestZxid = Util.getZxidFromName(kept.get(SNAPSHOTS_KEPT - 1).getName(), "snapshot");
    List<File> neededLogs = List.of(getSnapshotLogs(oldestZxid));
    for (File file : Objects.requireNonNull(getSnapDir().listFiles())) {
      String kind = Util.isLogFileName(file.getName()) ? "log" : "snapshot";
      long zxid = Util.getZxidFromName(file.getName(), kind);
      if (zxid >= 0 && zxid < oldestZxid && !neededLogs.contains(file)) {
        Files.deleteIfExists(file.toPath());
      }
    }
  }
}
