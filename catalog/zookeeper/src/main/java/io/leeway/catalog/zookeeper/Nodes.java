package io.leeway.catalog.zookeeper;

import io.leeway.catalog.state.HistoryId;
import java.util.List;
import org.apache.zookeeper.data.Stat;

/**
 * Where the log lives in ZooKeeper.
 *
 * <pre>
 * /leeway                           written, with no data, to confirm that a view is current
 * /leeway/log/e0000000041           entry 42: a sequential node, so the leader does the numbering
 * /leeway/volumes/1/e0000000000     the entry that follows the last of /leeway/log
 * /leeway/snapshot                  names the snapshot in force
 * /leeway/snapshot/40_AUTHOR_0      the first chunk of a snapshot as of entry 40
 * /leeway/rolled-back               see {@link RollbackMark}
 * /leeway/given-up-FOUNDING         set with a mark, if that is for a later catalog's writes
 * /leeway/cleared                   see {@link Clearance}
 * </pre>
 *
 * <p>ZooKeeper numbers the children of a node in 31 bits, so the log is cut into volumes of a fixed
 * length. A writer moves on only once it has read a volume's last entry, so there is no gap. What a
 * late writer adds to a full volume is no entry, and is like any append that was lost on the way.
 */
final class Nodes {
  static final String ROOT = "/leeway";
  static final String LOG = ROOT + "/log";
  static final String LATER_VOLUMES = ROOT + "/volumes";
  static final String SNAPSHOT = ROOT + "/snapshot";
  static final String ROLLED_BACK = ROOT + "/rolled-back";
  static final String CLEARED = ROOT + "/cleared";
  static final String NEVER_MADE = ROOT + "/never-made";
  static final List<String> FIXED = List.of(ROOT, SNAPSHOT, LOG);
  static final int ANY_VERSION = -1;

  /** This leaves room for late writers, since a count that wrapped would damage the data. */
  static final int VOLUME_LENGTH = Integer.MAX_VALUE - 1_000_000;

  private static final String ENTRY = "/e";
  private static final int SEQUENCE_DIGITS = 10;

  /** A node whose children are entries. The first has the number 0. */
  record Volume(long number) {
    static Volume of(long index) {
      return new Volume((index - 1) / VOLUME_LENGTH);
    }

    String path() {
      return number == 0 ? LOG : LATER_VOLUMES + "/" + number;
    }

    String entryPrefix() {
      return path() + ENTRY;
    }

    Volume next() {
      return new Volume(number + 1);
    }

    long entriesBefore() {
      return number * VOLUME_LENGTH;
    }

    /** The index of its last entry once it is full. */
    long end() {
      return next().entriesBefore();
    }

    long lastIndex(Stat volume) {
      return Math.min(end(), entriesBefore() + childrenEver(volume));
    }

    /** Entries are only ever dropped from the front. */
    long firstIndex(Stat volume) {
      return entriesBefore() + childrenEver(volume) - volume.getNumChildren() + 1;
    }
  }

  private Nodes() {}

  static String givenUp(HistoryId successor) {
    return ROOT + "/given-up-" + successor.foundedAtMs();
  }

  static String entry(long index) {
    Volume volume = Volume.of(index);
    String sequence = Long.toString(index - 1 - volume.entriesBefore());
    return volume.entryPrefix() + "0".repeat(SEQUENCE_DIGITS - sequence.length()) + sequence;
  }

  /** How far the log must reach, given that this node at or below a volume has been made. */
  static long indexShownBy(String path) {
    int name = path.lastIndexOf(ENTRY);
    if (name < 0) {
      return 0;
    }
    Volume volume =
        new Volume(
            path.startsWith(LOG)
                ? 0
                : Long.parseLong(path.substring(LATER_VOLUMES.length() + 1, name)));
    long sequence = Long.parseLong(path.substring(name + ENTRY.length()));
    return Math.min(volume.end(), volume.entriesBefore() + sequence + 1);
  }

  /** The child version counts creations plus deletions; the children are their difference. */
  static long childrenEver(Stat node) {
    return (node.getCversion() + node.getNumChildren()) >>> 1;
  }
}
