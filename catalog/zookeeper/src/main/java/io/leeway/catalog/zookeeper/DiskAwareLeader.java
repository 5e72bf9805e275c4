package io.leeway.catalog.zookeeper;

import java.io.IOException;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.StateSummary;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader that tells a follower whose disk or link is slow from one that is silent.
 *
 * <p>ZooKeeper has one limit for both. Ours is short, so that a paused member is soon replaced. But
 * an election does not help with a slow disk, because it needs several more syncs on that disk.
 */
final class DiskAwareLeader extends Leader {
  private static final Logger LOG = LoggerFactory.getLogger(DiskAwareLeader.class);

  /** How long a follower that answers every ping may take to acknowledge a write. */
  private static final int SLOW_DISK_MS = 10_000;

  /** ZooKeeper's leader steps down in good order when it finds that its server is not running. */
  private static final class Server extends LeaderZooKeeperServer {
    private volatile boolean resigned;

    Server(GuardedPeer peer, FileTxnSnapLog log, ZKDatabase database) throws IOException {
      super(log, peer, database);
    }

    @Override
    public boolean isRunning() {
      return !resigned && super.isRunning();
    }
  }

  private final Server server;
  private final GuardedPeer peer;
  private final CatchUps catchUps;

  private DiskAwareLeader(GuardedPeer peer, Server server, CatchUps catchUps) throws IOException {
    super(peer, server);
    this.server = server;
    this.peer = peer;
    this.catchUps = catchUps;
  }

  static DiskAwareLeader of(
      GuardedPeer peer, FileTxnSnapLog log, ZKDatabase database, CatchUps catchUps)
      throws IOException {
    return new DiskAwareLeader(peer, new Server(peer, log, database), catchUps);
  }

  /** Has an election held. May be called on any thread. */
  void resign() {
    server.resigned = true;
  }

  /**
   * A follower's handler asks this for its socket's timeout, which is the limit on silence. The
   * leader's own thread asks it for the limit on acknowledgements.
   */
  @Override
  public int syncTimeout() {
    return Thread.currentThread() instanceof LearnerHandler ? super.syncTimeout() : SLOW_DISK_MS;
  }

  /**
   * A follower's handler calls this first. A follower that has promised a later epoch refuses this
   * leader for as long as it leads, so the leader makes way for an epoch that both can join.
   */
  @Override
  public long getEpochToPropose(long id, long promisedEpoch)
      throws InterruptedException, IOException {
    long epoch = super.getEpochToPropose(id, promisedEpoch);
    if (promisedEpoch > epoch && peer.willOutbid((int) id, promisedEpoch)) {
      LOG.info("Holding an election, since catalog member {} has promised a later epoch", id);
      resign();
    }
    return epoch;
  }

  /** A follower's handler calls this just before it sends the history. */
  @Override
  public void waitForEpochAck(long id, StateSummary state)
      throws IOException, InterruptedException {
    super.waitForEpochAck(id, state);
    if (Thread.currentThread() instanceof LearnerHandler handler) {
      catchUps.onStarted((int) id, peer.getAcceptedEpoch(), handler.getSocket());
    }
  }

  /** Waits for a majority to have the history, for as long as some follower is still taking it. */
  @Override
  public void waitForNewLeaderAck(long id, long zxid) throws InterruptedException {
    if (Thread.currentThread() instanceof LearnerHandler handler) {
      catchUps.onEnded(handler.getSocket());
    }
    while (true) {
      try {
        super.waitForNewLeaderAck(id, zxid);
        return;
      } catch (InterruptedException e) {
        // ZooKeeper reports its timeout as an interruption that has a message.
        if (e.getMessage() == null || !peer.isRunning() || !catchUps.isAnyUnderWay()) {
          throw e;
        }
      }
    }
  }
}
