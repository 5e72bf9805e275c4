package io.leeway.catalog.zookeeper;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the operator's word that a catalog with a {@link RollbackMark} is to go on. */
final class RollbackWatch {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackWatch.class);
  private static final long REVIEW_MS = 500;

  private final GuardedPeer peer;
  private final Path acceptLossFile;
  private boolean wasMarked;

  RollbackWatch(MemberConfig config, GuardedPeer peer) {
    this.peer = peer;
    this.acceptLossFile = config.dataDir().resolve(VoteGuard.ACCEPT_LOSS_FILE).toAbsolutePath();
  }

  /** Runs until it is interrupted. */
  void watch() {
    try {
      while (true) {
        Thread.sleep(REVIEW_MS);
        if (peer.stage() == MemberStatus.Stage.SERVING) {
          review();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void review() {
    try {
      boolean isMarked = peer.isMarkedAsRolledBack();
      // A file that comes with no mark was meant for another occasion, and must not wait for one.
      if (Files.deleteIfExists(acceptLossFile) && isMarked) {
        LOG.warn("Going on at the operator's word. Acknowledged writes have been lost.");
        peer.goOnAtALoss();
      } else if (isMarked && !wasMarked) {
        LOG.error(
            "A coordinator has read writes that this catalog no longer has, so none will use it."
                + " Put back the newer folders, or restore a backup into empty ones. To go on"
                + " without those writes, create the file {}",
            acceptLossFile);
      }
      wasMarked = isMarked;
    } catch (IOException e) {
      LOG.debug("Cannot act on {}", acceptLossFile, e);
    }
  }
}
