package io.leeway.catalog.zookeeper;

import java.io.IOException;
import java.nio.ByteBuffer;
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

  /** Marks a catalog, and records the most losses of any history in which a write was read. */
  static void set(ZooKeeper member, long lossesRead) throws KeeperException, InterruptedException {
    byte[] data = ByteBuffer.allocate(Long.BYTES).putLong(lossesRead).array();
    try {
      member.create(
          Nodes.ROLLED_BACK, data, member.getACL(Nodes.ROOT, null), CreateMode.PERSISTENT);
    } catch (KeeperException.NodeExistsException e) {
      member.setData(Nodes.ROLLED_BACK, data, Nodes.ANY_VERSION);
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
