package io.leeway.catalog.zookeeper;

import io.leeway.catalog.state.HistoryId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * The node by which a coordinator tells all others that the catalog has lost writes which it had
 * read. None uses the catalog while the mark stands, which is until a loss is accepted.
 */
final class RollbackMark {
  /** Says that a member's catalog has lost acknowledged writes. */
  static final class Found extends IOException {
    private static final long serialVersionUID = 1;

    Found() {
      super(
          "it has lost acknowledged writes, as happens on old disks. See \"If the catalog has lost"
              + " writes\" in docs/operating.md");
    }
  }

  private RollbackMark() {}

  /**
   * Marks a catalog.
   *
   * @param lossesRead the most losses of any history of this catalog in which a write was read
   * @param successors the later catalogs that are given up if the loss is accepted
   */
  static void set(ZooKeeper member, long lossesRead, Collection<HistoryId> successors)
      throws KeeperException, InterruptedException {
    for (HistoryId successor : successors) {
      put(member, Nodes.givenUp(successor), new byte[0]);
    }
    put(member, Nodes.ROLLED_BACK, ByteBuffer.allocate(Long.BYTES).putLong(lossesRead).array());
  }

  /** Finds out whether a history has gone on at the loss of a later catalog's writes. */
  static Request<Boolean> hasGivenUp(HistoryId shown, HistoryId successor) {
    return Request.find(Nodes.givenUp(successor), null)
        .map(node -> node.filter(set -> lossesAt(set.getMzxid()) < shown.losses()).isPresent());
  }

  private static void put(ZooKeeper member, String path, byte[] data)
      throws KeeperException, InterruptedException {
    try {
      member.create(path, data, member.getACL(Nodes.ROOT, null), CreateMode.PERSISTENT);
    } catch (KeeperException.NodeExistsException e) {
      member.setData(path, data, Nodes.ANY_VERSION);
    }
  }

  /**
   * Returns the least epoch that gives up all that a mark's setter had read. The disks may be older
   * than a loss of the same day, which the date cannot tell from this one. An earlier build's mark
   * is empty.
   */
  static long epochBeyond(byte[] mark) {
    return mark.length == Long.BYTES ? LossEpochs.after(ByteBuffer.wrap(mark).getLong()) : 0;
  }

  /** Whether a mark that one transaction set still stands at another. */
  static boolean stands(long setAtZxid, long zxid) {
    return lossesAt(setAtZxid) == lossesAt(zxid);
  }

  /** A number that rises with each loss that a history has come through. */
  static long lossesAt(long zxid) {
    return ZxidUtils.getEpochFromZxid(zxid) / StatusSurvey.EPOCHS_SKIPPED_AFTER_LOSS;
  }
}
