package io.leeway.server.timeline;

import io.leeway.server.store.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Sends entries to one other coordinator, a batch at a time, until it has written them. That is the
 * next in order of id, or the one after if it fails. Any thread may call.
 */
final class Copier {
  private static final long MAX_WAITING_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 64);
  private static final int BATCH_BYTES = 512 << 10;

  /** After so many failures in a row, the status says so. */
  private static final int TOLERATED_FAILURES = 30;

  /** Completes with whether a peer has written some entries. */
  interface Sender {
    CompletableFuture<Boolean> send(String peer, List<Entry> entries);
  }

  private final Supplier<SortedSet<String>> peers;
  private final Sender sender;
  private final Troubles troubles;
  private final Deque<Entry> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private CompletableFuture<?> sending = CompletableFuture.completedFuture(null);
  private int failures;
  private boolean hasOverflowed;

  /** The id of the peer to try, or of what comes before it. */
  private String target;

  Copier(String self, Supplier<SortedSet<String>> peers, Sender sender, Troubles troubles) {
    this.target = self;
    this.peers = peers;
    this.sender = sender;
    this.troubles = troubles;
  }

  synchronized void add(List<Entry> entries) {
    for (Entry entry : entries) {
      if (waitingBytes < MAX_WAITING_BYTES) {
        waiting.add(entry);
        waitingBytes += entry.bytes();
      } else {
        hasOverflowed = true;
      }
    }
  }

  synchronized long waitingBytes() {
    return waitingBytes;
  }

  /** Returns whether it has given up any entry since this was last called. */
  synchronized boolean takeOverflow() {
    boolean had = hasOverflowed;
    hasOverflowed = false;
    return had;
  }

  /** Sends the next batch, unless one is on its way, and completes when that has been tried. */
  synchronized CompletableFuture<?> poll() {
    List<Entry> batch = new ArrayList<>();
    SortedSet<String> ids = peers.get();
    if (ids.isEmpty() && sending.isDone() && ++failures >= TOLERATED_FAILURES) {
      // It is the only coordinator, and is not just waiting for the catalog.
      hasOverflowed |= !waiting.isEmpty();
      waiting.clear();
      waitingBytes = 0;
      failures = 0;
    }
    if (!sending.isDone() || waiting.isEmpty() || ids.isEmpty()) {
      return sending;
    }
    String peer = ids.tailSet(target).isEmpty() ? ids.first() : ids.tailSet(target).first();
    int bytes = 0;
    for (Entry entry : waiting) {
      batch.add(entry);
      bytes += entry.bytes();
      if (bytes >= BATCH_BYTES) {
        break;
      }
    }
    sending =
        sender
            .send(peer, batch)
            .exceptionally(failure -> false)
            .thenAccept(isWritten -> onSent(peer, batch, isWritten));
    return sending;
  }

  private synchronized void onSent(String peer, List<Entry> batch, boolean isWritten) {
    target = isWritten ? peer : peer + Character.MIN_VALUE;
    failures = isWritten ? 0 : failures + 1;
    if (isWritten) {
      batch.forEach(entry -> waitingBytes -= waiting.remove().bytes());
      troubles.clear(Troubles.Kind.NOT_COPIED);
    } else if (failures >= TOLERATED_FAILURES) {
      troubles.note(Troubles.Kind.NOT_COPIED, "");
    }
  }
}
