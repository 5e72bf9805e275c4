package io.leeway.catalog.state;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The durable, totally ordered log from which the catalog is built, as one coordinator sees it.
 * Entries are opaque here, and indexed 1, 2, 3 and so on with no gaps.
 *
 * <p>No method blocks. Each may be called while the log is out of reach, and then has no effect, or
 * a late one: callers keep their own timeouts.
 */
public interface CatalogLog {
  /** No entry is longer than this. */
  int MAX_ENTRY_BYTES = 512 * 1024;

  /**
   * Tries to append an entry. It has succeeded when it comes back through {@link Listener#onEntry}.
   * It may be appended more than once.
   */
  void append(byte[] entry);

  /**
   * Proves that this view of the log is current, by a write that needs a quorum. {@link
   * Listener#onCurrent} follows once every entry committed before this call has been delivered.
   */
  void confirm(long token);

  /**
   * Offers the state as of an index that this log has delivered, so that the entries up to it can
   * be dropped. It may have any size.
   */
  void compact(long index, byte[] snapshot);

  /** The same for a state that is still to be encoded, which any thread may do. */
  default void compactLater(long index, Supplier<byte[]> snapshot) {
    compact(index, snapshot.get());
  }

  /** Another coordinator has read a history that supersedes this view's. */
  default void onLaterHistory(HistoryId later) {}

  /** Returns how far this view has read, in a form that only another view of the log knows. */
  default String position() {
    return "";
  }

  /** The listener has copied entries from a peer whose view had this {@link #position}. */
  default void onCopied(String position) {}

  /**
   * Calls back, on the listener's thread, once this process has a record that outlasts it of how
   * far it has read. A log that can lose writes is then found out after a restart too.
   */
  default void whenRemembered(Runnable done) {
    done.run();
  }

  /** Returns why it confirms nothing though it reaches a quorum, or null. */
  default @Nullable String whyUnconfirmed() {
    return null;
  }

  /** The listener has found that it must stop, and says why in words for the operator. */
  default void abandon(String reason) {
    throw new IllegalStateException(reason);
  }

  /** Called on the coordinator's thread, in order. */
  interface Listener {
    /** Names the history that is being read, in a log that can lose writes. */
    default void onHistory(HistoryId history) {}

    /** Stands in for all entries up to the index, which is beyond the last one delivered. */
    void onSnapshot(long index, byte[] snapshot);

    /** Does the part of {@link #onSnapshot} that any thread may do, and returns the rest. */
    default Runnable prepare(long index, byte[] snapshot) {
      return () -> onSnapshot(index, snapshot);
    }

    /** Does the same, given the {@linkplain Fingerprints fingerprint} of the entry at the index. */
    default Runnable prepare(long index, long fingerprint, byte[] snapshot) {
      return prepare(index, snapshot);
    }

    /** The next committed entry. */
    void onEntry(long index, byte[] entry);

    /** Tokens rise, and a later one implies all earlier ones, which may then be skipped. */
    void onCurrent(long token);

    /**
     * Like {@link #onCurrent}, but with no quorum. It shows only that every entry has been
     * delivered which any coordinator had applied when the confirmation was asked for.
     */
    default void onAgreed(long token) {}
  }
}
