package io.leeway.catalog.zookeeper;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/** A member's process: KIND ID MEMBERS DIR. It always has leave to bootstrap, the worst case. */
final class MemberMain {
  enum Kind {
    GUARDED,
    /** ZooKeeper with the same settings and no guard, to show what the guard prevents. */
    PLAIN
  }

  private MemberMain() {}

  public static void main(String[] args) throws Exception {
    MemberConfig config =
        new MemberConfig(
            Integer.parseInt(args[1]),
            new ConnectStringParser(args[2]).getServerAddresses(),
            Path.of(args[3]),
            true);
    Threads.daemon("orphan-check", MemberMain::endWithParent).start();
    if (Kind.valueOf(args[0]) == Kind.GUARDED) {
      try (CatalogMember member = CatalogMember.start(config)) {
        member.awaitStop();
      } catch (IOException e) {
        System.err.println(e.getMessage());
        System.exit(1);
      }
    } else {
      PeerSettings.applyToProcess();
      File dir = config.dataDir().toFile();
      QuorumPeer peer = new QuorumPeer();
      PeerSettings.apply(peer, config, new FileTxnSnapLog(dir, dir));
      PeerSettings.start(peer, config, new CompletableFuture<>());
      peer.join();
    }
  }

  private static void endWithParent() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      System.err.println(e.getMessage());
    }
    Runtime.getRuntime().halt(2);
  }
}
