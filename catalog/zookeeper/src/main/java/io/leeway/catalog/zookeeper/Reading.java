package io.leeway.catalog.zookeeper;

import io.leeway.catalog.state.HistoryId;
import org.apache.zookeeper.data.Stat;

/**
 * How far a coordinator has read a history.
 *
 * @param zxid the transaction that made the entry at the index, or zero if that is not known
 * @param madeAtMs that transaction's time, since old disks give out the same zxids again
 */
record Reading(HistoryId history, long index, long zxid, long madeAtMs) {
  static final Reading NONE = new Reading(HistoryId.UNKNOWN, 0, 0, 0);

  /** Whether a catalog of that history must hold what was read: it is no new one, nor at a loss. */
  boolean binds(HistoryId shown) {
    return index > 0 && shown.foundedAtMs() == history.foundedAtMs() && !shown.supersedes(history);
  }

  boolean differsFrom(Stat entry) {
    return entry.getCzxid() != zxid || entry.getCtime() != madeAtMs;
  }

  /** Whether a log with that last index has lost what was read, given if it has another entry. */
  boolean isLostFrom(HistoryId shown, long lastIndex, boolean isContradicted) {
    return binds(shown) && (history.supersedes(shown) || lastIndex < index || isContradicted);
  }
}
