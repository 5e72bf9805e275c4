package io.leeway.protocol.seal;

import java.util.BitSet;

/** Which of the most recent packet numbers have been seen. Numbers start at 1. */
public final class ReplayWindow {
  private final int size;

  /** Indexed by the number modulo the size. */
  private final BitSet seen;

  private long highest;

  public ReplayWindow(int size) {
    this.size = size;
    this.seen = new BitSet(size);
  }

  public long highest() {
    return highest;
  }

  /** False if the number has been seen, or is too far back to tell. */
  public boolean isNew(long number) {
    return number > highest || (number > 0 && highest - number < size && !seen.get(slotOf(number)));
  }

  public void add(long number) {
    for (long skipped = Math.max(highest + 1, number - size); skipped < number; skipped++) {
      seen.clear(slotOf(skipped));
    }
    highest = Math.max(highest, number);
    seen.set(slotOf(number));
  }

  private int slotOf(long number) {
    return (int) (number % size);
  }
}
