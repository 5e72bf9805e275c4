package io.leeway.catalog;

import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import org.apache.zookeeper.server.DatadirCleanupManager;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.QuorumServer;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;

/** One member of the bundled catalog: a ZooKeeper server inside this process. */
public final class CatalogMember implements AutoCloseable {
  private static final int TICK_MS = 100;
  private static final int SILENCE_TICKS = 6;
  private static final int CATCH_UP_TICKS = 50;

  static {
    System.setProperty("zookeeper.admin.enableServer", "false");
    System.setProperty("zookeeper.fastleader.maxNotificationInterval", "800");
  }

  private final QuorumPeer peer;
  private final DatadirCleanupManager purger;

  private CatalogMember(QuorumPeer peer, DatadirCleanupManager purger) {
    this.peer = peer;
    this.purger = purger;
  }

  /** Starts a member, and returns without waiting for the others. */
  public static CatalogMember start(MemberConfig config) throws IOException {
    java.io.File dir = Files.createDirectories(config.dataDir()).toFile();
    Map<Long, QuorumServer> servers = new HashMap<>();
    for (int id = 1; id <= config.members().size(); id++) {
      servers.put(
          (long) id,
          new QuorumServer(id, config.replicationAddress(id), config.electionAddress(id)));
    }
    QuorumPeer peer = new QuorumPeer();
    peer.setMyid(config.id());
    peer.setTxnFactory(new FileTxnSnapLog(dir, dir));
    peer.setZKDatabase(new ZKDatabase(peer.getTxnFactory()));
    peer.setQuorumVerifier(new QuorumMaj(servers), false);
    peer.setElectionType(3);
    peer.setTickTime(TICK_MS);
    peer.setSyncLimit(SILENCE_TICKS);
    peer.setInitLimit(CATCH_UP_TICKS);
    peer.setMinSessionTimeout(2_000);
    peer.setMaxSessionTimeout(30_000);
    peer.setCnxnFactory(ServerCnxnFactory.createFactory(config.clientAddress(config.id()), 0));
    peer.initialize();
    peer.start();
    DatadirCleanupManager purger = new DatadirCleanupManager(dir, dir, 3, 1);
    purger.start();
    return new CatalogMember(peer, purger);
  }

  /** Waits until the member has stopped. */
  public void awaitStop() throws IOException, InterruptedException {
    peer.join();
  }

  @Override
  public void close() {
    purger.shutdown();
    peer.shutdown();
  }
}
