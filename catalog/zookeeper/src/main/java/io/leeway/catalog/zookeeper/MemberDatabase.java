package io.leeway.catalog.zookeeper;

import io.leeway.protocol.seal.WholeFiles;
import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.jute.InputArchive;
import org.apache.jute.Record;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.quorum.CommitProcessor;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's copy of the data, which stops the member if it differs from the leader's.
 *
 * <p>Every transaction carries a digest of the leader's data as of that transaction. A copy that
 * has missed a write differs from then on, which ZooKeeper only logs.
 *
 * <p>A difference is innocent in one case. A snapshot is taken while writes go on, so it may hold
 * parts of later transactions, and it differs until those have been replayed. Once the digests have
 * agreed, that is over. A member's own snapshot says how far it reaches. One that came from a
 * leader does not, so a file marks the folder until the digests have agreed. Whatever the cause, a
 * copy that differs serves no client.
 */
final class MemberDatabase extends ZKDatabase {
  private static final Logger LOG = LoggerFactory.getLogger(MemberDatabase.class);

  private static final String CATCHING_UP_FILE = "catching-up";

  /** ZooKeeper's way of computing digests. Those of another version cannot be compared. */
  private static final int DIGEST_VERSION = 2;

  /** By the leader's clock, how long a running member may differ after the digests have agreed. */
  private static final long DIFFERENCE_MS = 1_000;

  /** And how long before they have, besides the time that the leader's snapshot took to arrive. */
  private static final long SNAPSHOT_DIFFERENCE_MS = 30_000;

  /** Is told what happens to a running member's copy. */
  interface Events {
    default void onApplied(long zxid) {}

    /** Some or all of the copy is about to give way to the leader's, unless this throws. */
    default void beforeDropping() throws IOException {}
  }

  /** Applying a commit takes no time, so this only keeps a thread that has hung from holding on. */
  private static final long LAST_COMMIT_MS = 10_000;

  private final Events events;
  private final MemberDisk disk;
  private final Path catchingUpFile;
  private volatile @Nullable CommitProcessor committer;
  private volatile long catalogId = MemberStatus.NO_CATALOG;

  // One thread at a time loads or applies transactions, and the rest belongs to that one.
  private boolean markedAsCatchingUp;
  private boolean snapshotMayBeAhead;
  private long snapshotTookMs;
  private @Nullable TxnHeader firstAgreement;
  private volatile @Nullable TxnHeader differsSince;

  MemberDatabase(MemberDisk disk, Path folder) {
    this(disk, folder, new Events() {});
  }

  MemberDatabase(MemberDisk disk, Path folder, Events events) {
    super(disk);
    this.events = events;
    this.disk = disk;
    this.catchingUpFile = folder.resolve(CATCHING_UP_FILE);
    this.markedAsCatchingUp = Files.exists(catchingUpFile);
  }

  /**
   * Names the catalog by the instant at which its log was made, or is {@link
   * MemberStatus#NO_CATALOG} while the log has never had an entry. Any thread may call.
   */
  long catalogId() {
    DataNode log = getDataTree().getNode(Nodes.LOG);
    if (log != null) {
      Stat stat = new Stat();
      log.copyStat(stat);
      if (Nodes.childrenEver(stat) > 0) {
        catalogId = stat.getCtime();
      }
    }
    return catalogId;
  }

  /** Stops the member if its copy is known to differ. Called while nothing is being applied. */
  void requireIntact() throws IOException {
    if (!isDifferenceInnocent()) {
      failIfDifferent();
    }
  }

  /**
   * A member that has caught up by a snapshot has a gap in its transaction log, which ZooKeeper
   * would pass on. So a follower that is too far behind for the log in memory gets a snapshot.
   */
  @Override
  public boolean isTxnLogSyncEnabled() {
    return false;
  }

  @Override
  public long loadDataBase() throws IOException {
    long lastZxid = super.loadDataBase();
    DataTree.ZxidDigest endOfSnapshot = getDataTree().getDigestFromLoadedSnapshot();
    snapshotMayBeAhead =
        markedAsCatchingUp || (endOfSnapshot != null && endOfSnapshot.getZxid() > lastZxid);
    requireIntact();
    return lastZxid;
  }

  /** The leader does not have what follows this transaction, so it was never committed. */
  @Override
  public boolean truncateLog(long zxid) throws IOException {
    events.beforeDropping();
    clear();
    disk.dropAfter(zxid);
    disk.perform(
        () -> {
          // The beginning of an epoch is no transaction, so no file need reach it.
          if (loadDataBase() < zxid && ZxidUtils.getCounterFromZxid(zxid) > 0) {
            throw new ShortHistoryException();
          }
        });
    return true;
  }

  /** A session begins with a transaction, so this turns a client away before it reads anything. */
  @Override
  public void addCommittedProposal(Request request) {
    super.addCommittedProposal(request);
    if (differsSince != null && request.cnxn != null) {
      request.cnxn.close(ServerCnxn.DisconnectReason.SERVER_SHUTDOWN);
    }
  }

  @Override
  public void deserializeSnapshot(InputArchive fromLeader) throws IOException {
    events.beforeDropping();
    disk.perform(() -> WholeFiles.writeDurably(catchingUpFile, ""));
    markedAsCatchingUp = true;
    snapshotMayBeAhead = true;
    long startUs = Clock.SYSTEM.monotonicUs();
    super.deserializeSnapshot(fromLeader);
    snapshotTookMs = (Clock.SYSTEM.monotonicUs() - startUs) / 1_000;
  }

  @Override
  public long fastForwardDataBase() throws IOException {
    awaitLastCommit();
    return super.fastForwardDataBase();
  }

  @Override
  public void clear() {
    awaitLastCommit();
    super.clear();
    firstAgreement = null;
    differsSince = null;
  }

  /** The tree is asked to compare after each transaction, whether it is live or replayed. */
  @Override
  public DataTree createDataTree() {
    return new DataTree() {
      @Override
      public boolean compareDigest(TxnHeader header, Record txn, @Nullable TxnDigest digest) {
        if (ZooKeeperServer.isDigestEnabled()
            && digest != null
            && digest.getVersion() == DIGEST_VERSION) {
          onCompared(header, digest.getTreeDigest() == getTreeDigest());
        }
        return differsSince == null;
      }
    };
  }

  @Override
  public DataTree.ProcessTxnResult processTxn(TxnHeader header, Record txn, TxnDigest digest) {
    if (Thread.currentThread() instanceof CommitProcessor processor) {
      committer = processor;
    }
    DataTree.ProcessTxnResult result = super.processTxn(header, txn, digest);
    events.onApplied(header.getZxid());
    try {
      maybeUnmark();
      TxnHeader since = differsSince;
      long allowedMs =
          isDifferenceInnocent() ? SNAPSHOT_DIFFERENCE_MS + snapshotTookMs : DIFFERENCE_MS;
      if (since != null && header.getTime() - since.getTime() > allowedMs) {
        failIfDifferent();
      }
    } catch (IOException e) {
      LOG.debug("The disk has reported this, and the member is stopping", e);
    }
    return result;
  }

  /** A server that shuts down tells the thread that applies commits to stop, but does not wait. */
  private void awaitLastCommit() {
    Thread last = committer;
    try {
      if (last != null) {
        last.join(LAST_COMMIT_MS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean isDifferenceInnocent() {
    return snapshotMayBeAhead && firstAgreement == null;
  }

  private void onCompared(TxnHeader header, boolean agrees) {
    if (agrees) {
      differsSince = null;
      firstAgreement = firstAgreement == null ? header : firstAgreement;
    } else if (differsSince == null) {
      differsSince = header;
    }
  }

  /** The mark stays until a restart would replay as far as the agreement. */
  private void maybeUnmark() throws IOException {
    if (markedAsCatchingUp
        && firstAgreement != null
        && disk.durableZxid() >= firstAgreement.getZxid()) {
      markedAsCatchingUp = false;
      disk.perform(() -> Files.deleteIfExists(catchingUpFile));
    }
  }

  private void failIfDifferent() throws IOException {
    TxnHeader since = differsSince;
    if (since != null) {
      disk.perform(
          () -> {
            throw new DamagedFolderException(
                "it lacks writes from before transaction 0x" + Long.toHexString(since.getZxid()));
          });
    }
  }
}
