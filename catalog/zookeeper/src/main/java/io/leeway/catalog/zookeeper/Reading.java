package io.leeway.catalog.zookeeper;

import io.leeway.catalog.state.HistoryId;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * How far a coordinator has read a history.
 *
 * @param zxid the transaction that made the entry at the index, or zero if it came in a snapshot
 * @param madeAtMs that transaction's time, since old disks give out the same zxids again
 */
record Reading(HistoryId history, long index, long zxid, long madeAtMs) {
  static final Reading NONE = new Reading(HistoryId.UNKNOWN, 0, 0, 0);

  /** Whether a catalog of that history must hold what was read: it is no new one, nor at a loss. */
  boolean binds(HistoryId shown) {
    return index > 0 && shown.foundedAtMs() == history.foundedAtMs() && !shown.supersedes(history);
  }

  /** Whether a log has another entry at the index. One that was dropped is null, and shows none. */
  boolean differsFrom(@Nullable Stat entry) {
    return zxid != 0 && entry != null && (entry.getCzxid() != zxid || entry.getCtime() != madeAtMs);
  }

  /** Whether a log with that last index, and that entry at this index, has lost what was read. */
  boolean isLostFrom(HistoryId shown, long lastIndex, @Nullable Stat entry) {
    return binds(shown) && (history.supersedes(shown) || lastIndex < index || differsFrom(entry));
  }
}
