package io.leeway.catalog.zookeeper;

import java.io.IOException;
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

  DiskAwareLeader(GuardedPeer peer, LeaderZooKeeperServer server) throws IOException {
    super(peer, server);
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
