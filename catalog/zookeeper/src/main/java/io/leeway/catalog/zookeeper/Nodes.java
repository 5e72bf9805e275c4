package io.leeway.catalog.zookeeper;

import java.util.List;
import java.util.Locale;
import org.apache.zookeeper.data.Stat;

/**
 * Where the log lives in ZooKeeper.
 *
 * <pre>
 * /leeway                           written, with no data, to confirm that a view is current
 * /leeway/log/e0000000041           entry 42: a sequential node, so the leader does the numbering
 * /leeway/snapshot                  names the snapshot in force
 * /leeway/snapshot/40_AUTHOR_0      the first chunk of a snapshot as of entry 40
 * </pre>
 */
final class Nodes {
  static final String ROOT = "/leeway";
  static final String LOG = ROOT + "/log";
  static final String ENTRY_PREFIX = LOG + "/e";
  static final String SNAPSHOT = ROOT + "/snapshot";
  static final List<String> FIXED = List.of(ROOT, SNAPSHOT, LOG);
  static final int ANY_VERSION = -1;

  private Nodes() {}

  static String entry(long index) {
    return String.format(Locale.ROOT, "%s%010d", ENTRY_PREFIX, index - 1);
  }

  static long indexOf(String entryPath) {
    return Long.parseLong(entryPath.substring(ENTRY_PREFIX.length())) + 1;
  }

  /** The child version counts creations plus deletions; the children are their difference. */
  static long lastIndex(Stat log) {
    return (log.getCversion() + log.getNumChildren()) >>> 1;
  }

  /** Entries are only ever dropped from the front. */
  static long firstIndex(Stat log) {
    return lastIndex(log) - log.getNumChildren() + 1;
  }
}
