package io.leeway.catalog.zookeeper;

import java.net.Socket;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;

/**
 * ZooKeeper's connections for elections. Left alone it greets callers on the thread that accepts
 * them, so one slow caller would keep every member out.
 */
final class ElectionPort extends QuorumCnxManager {
  /** For the calls that this member makes. It is ZooKeeper's default. */
  private static final int DIALLING_THREADS = 20;

  private final Handshakes handshakes;
  private volatile boolean halted;

  ElectionPort(QuorumPeer peer) {
    super(
        peer,
        peer.getMyId(),
        peer.getView(),
        new NullQuorumAuthServer(),
        new NullQuorumAuthLearner(),
        peer.getTickTime() * peer.getSyncLimit(),
        peer.getQuorumListenOnAllIPs(),
        DIALLING_THREADS,
        /* quorumSaslAuthEnabled= */ false);
    this.handshakes = new Handshakes("catalog-election-" + peer.getMyId());
  }

  @Override
  public void receiveConnection(Socket caller) {
    handshakes.start(caller, () -> greet(caller));
  }

  /** A greeting may end after the member has stopped, and must then leave nothing connected. */
  private void greet(Socket caller) {
    super.receiveConnection(caller);
    if (halted) {
      softHalt();
    }
  }

  @Override
  public void halt() {
    halted = true;
    super.halt();
  }
}
