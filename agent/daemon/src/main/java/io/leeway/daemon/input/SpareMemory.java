package io.leeway.daemon.input;

import java.util.Map;
import java.util.WeakHashMap;

/**
 * The memory that pages may borrow beyond their equal shares, in the order in which they come to
 * need it. Any thread may call.
 */
public final class SpareMemory {
  /** The pool is one part in so many of the heap, which is 32 MiB of the packaged agent's. */
  private static final int PARTS_OF_THE_HEAP = 6;

  private final long bytes;

  /** The keys are weak, since a read may end after its input has been removed. */
  private final Map<Input, Long> borrowed = new WeakHashMap<>();

  SpareMemory(long bytes) {
    this.bytes = bytes;
  }

  public static SpareMemory ofThisHeap() {
    return new SpareMemory(Runtime.getRuntime().maxMemory() / PARTS_OF_THE_HEAP);
  }

  /** Returns what the other inputs leave to one. */
  synchronized long leftTo(Input input) {
    long ofAll = borrowed.values().stream().mapToLong(Long::longValue).sum();
    return Math.max(0, bytes - ofAll + borrowed.getOrDefault(input, 0L));
  }

  /** Lends an input all that is left, since a read cannot tell beforehand how much it needs. */
  synchronized long lendAllTo(Input input) {
    long left = leftTo(input);
    lend(input, left);
    return left;
  }

  /** Notes how much an input now holds beyond its share. */
  synchronized void lend(Input input, long beyondItsShare) {
    borrowed.compute(input, (same, before) -> beyondItsShare > 0 ? beyondItsShare : null);
  }
}
