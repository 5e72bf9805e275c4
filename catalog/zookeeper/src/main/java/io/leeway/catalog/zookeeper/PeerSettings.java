package io.leeway.catalog.zookeeper;

import static java.util.Map.entry;

import io.leeway.protocol.time.CatalogTimes;
import io.leeway.security.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.QuorumServer;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;

/** How the bundled ZooKeeper server is set up. */
final class PeerSettings {
  private static final int TICK_MS = 100;

  private static final int MIN_SESSION_MS = 2_000;
  private static final int MAX_SESSION_MS = 30_000;
  private static final int MAX_CONNECTIONS_PER_HOST = 256;
  private static final int FAST_LEADER_ELECTION = 3;

  private PeerSettings() {}

  /** Sets what ZooKeeper reads only from system properties, and once, unless the user has. */
  static void applyToProcess() {
    Map.ofEntries(
            // It would need Jetty, and a port that is the same for every member.
            entry("zookeeper.admin.enableServer", "false"),
            // Members without a quorum would back off until they tried only once a minute.
            entry("zookeeper.fastleader.maxNotificationInterval", "400"),
            // A follower is often a moment quicker than its new leader.
            entry("zookeeper.leaderConnectDelayDuringRetryMs", "40"),
            // A write to a leader that has vanished blocks until TCP gives up. It must hold up
            // neither the thread that notices the silence, nor those that this one then joins.
            entry("zookeeper.learner.asyncSending", "true"),
            // Closing a TLS socket waits for the other end, here one that was just given up on.
            entry("zookeeper.learner.closeSocketAsync", "true"),
            entry("zookeeper.leader.closeSocketAsync", "true"),
            // A snapshot lets files be deleted. By default up to 4 GiB are logged between two.
            entry("zookeeper.snapCount", "20000"),
            entry("zookeeper.snapSizeLimitInKb", "65536"),
            // Room set aside counts as logged, so the default of 64 MiB makes every write a
            // snapshot.
            entry("zookeeper.preAllocSize", "4096"),
            // The default of several threads a core is meant for thousands of clients.
            entry("zookeeper.nio.numSelectorThreads", "1"),
            entry("zookeeper.nio.numWorkerThreads", "2"),
            entry("zookeeper.commitProcessor.numWorkerThreads", "2"))
        .forEach(System.getProperties()::putIfAbsent);
  }

  static void apply(QuorumPeer peer, MemberConfig config, FileTxnSnapLog disk) throws IOException {
    Map<Long, QuorumServer> servers = new HashMap<>();
    for (int id = 1; id <= config.members().size(); id++) {
      servers.put(
          (long) id,
          new QuorumServer(id, config.replicationAddress(id), config.electionAddress(id)));
    }
    peer.setMyid(config.id());
    peer.setTxnFactory(disk);
    peer.setZKDatabase(new ZKDatabase(disk));
    peer.setQuorumVerifier(new QuorumMaj(servers), false);
    peer.setElectionType(FAST_LEADER_ELECTION);
    peer.setTickTime(TICK_MS);
    setTimeouts(peer, ServerState.FOLLOWING, 0);
    peer.setMinSessionTimeout(MIN_SESSION_MS);
    peer.setMaxSessionTimeout(MAX_SESSION_MS);
    peer.setSslQuorum(config.credentials() != null);
    peer.initialize();
  }

  /** Sets the timeouts for the role that an election has given, from the members' distance. */
  static void setTimeouts(QuorumPeer peer, ServerState role, long roundTripUs) {
    long silenceUs =
        role == ServerState.LEADING
            ? CatalogTimes.followerSilenceUs(roundTripUs)
            : CatalogTimes.leaderSilenceUs(roundTripUs);
    peer.setSyncLimit(ticks(silenceUs));
    peer.setConnectToLearnerMasterLimit(ticks(CatalogTimes.leaderConnectUs(roundTripUs)));
    peer.setInitLimit(ticks(CatalogTimes.memberCatchUpUs(roundTripUs)));
  }

  private static int ticks(long us) {
    return Math.round(us / (1_000f * TICK_MS));
  }

  /** Opens the ports, and starts to take part in elections. It takes the member's end. */
  static void start(QuorumPeer peer, MemberConfig config, CompletableFuture<?> end)
      throws IOException {
    InetSocketAddress address = config.clientAddress(config.id());
    Credentials credentials = config.credentials();
    if (credentials == null) {
      peer.setCnxnFactory(ServerCnxnFactory.createFactory(address, MAX_CONNECTIONS_PER_HOST));
    } else {
      MemberTls.offerProcessKeys(peer);
      OpenConnections connections = MemberTls.watchConnections(config, credentials);
      ServerCnxnFactory clientPort = MemberTls.clientPort(address, MAX_CONNECTIONS_PER_HOST);
      peer.setSecureCnxnFactory(clientPort);
      Thread watch =
          Threads.daemon(
              "catalog-certificates-" + config.id(), () -> connections.watch(clientPort));
      watch.start();
      end.thenRun(watch::interrupt);
    }
    peer.start();
  }
}
