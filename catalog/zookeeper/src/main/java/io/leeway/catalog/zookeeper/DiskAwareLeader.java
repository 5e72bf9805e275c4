package io.leeway.catalog.zookeeper;

import java.io.IOException;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.LearnerHandler;

/**
 * A leader that tells a follower whose disk is slow from one that is silent.
 *
 * <p>ZooKeeper has one limit for both. Ours is short, so that a paused member is soon replaced. But
 * an election does not help with a slow disk, because it needs several more syncs on that disk.
 */
final class DiskAwareLeader extends Leader {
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

  private DiskAwareLeader(GuardedPeer peer, Server server) throws IOException {
    super(peer, server);
    this.server = server;
  }

  static DiskAwareLeader of(GuardedPeer peer, FileTxnSnapLog log, ZKDatabase database)
      throws IOException {
    return new DiskAwareLeader(peer, new Server(peer, log, database));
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
}
