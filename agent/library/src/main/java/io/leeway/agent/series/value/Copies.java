package io.leeway.agent.series.value;

import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Finds an equal copy of an immutable object among those that were made lately, so that windows and
 * agents which share a process keep only one. Any thread may call.
 */
public final class Copies<T> {
  /** A large table takes no longer text, so that what it keeps alive stays small. */
  public static final int LONGEST_TEXT = 48;

  private final AtomicReferenceArray<T> byHash;

  public Copies(int slots) {
    byHash = new AtomicReferenceArray<>(slots);
  }

  public T shared(T made) {
    int slot = Math.floorMod(made.hashCode(), byHash.length());
    T earlier = byHash.get(slot);
    if (made.equals(earlier)) {
      return earlier;
    }
    byHash.lazySet(slot, made);
    return made;
  }
}
