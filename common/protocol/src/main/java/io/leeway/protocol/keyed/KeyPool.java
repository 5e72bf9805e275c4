package io.leeway.protocol.keyed;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets a process's dictionaries share equal keys, which saves memory and makes them quick to
 * compare.
 */
public final class KeyPool {
  /** Forgetting the keys only loses the sharing for a while. */
  private static final int MAX_FOOTPRINT = 16 << 20;

  private static final int ENTRY_BYTES = 64;
  private static final @Nullable Key[] NO_SLOTS = {};

  private final Map<Key, Key> keys = new HashMap<>();
  private final Map<Object, @Nullable Key[]> slotsByDictionary = new HashMap<>();
  private int footprint;

  public Key intern(Key key) {
    Key known = keys.get(key);
    if (known != null) {
      return known;
    }
    makeRoomFor(key.footprint());
    keys.put(key, key);
    return key;
  }

  /** Returns where a dictionary may keep the pool's keys by their numbers, until it is emptied. */
  @Nullable Key[] slotsOf(Object dictionary, int size) {
    @Nullable Key[] slots = slotsByDictionary.get(dictionary);
    if (slots == null || slots.length < size) {
      makeRoomFor(ENTRY_BYTES + Integer.BYTES * (size - (slots == null ? 0 : slots.length)));
      slots = Arrays.copyOf(slotsByDictionary.getOrDefault(dictionary, NO_SLOTS), size);
      slotsByDictionary.put(dictionary, slots);
    }
    return slots;
  }

  private void makeRoomFor(int bytes) {
    footprint += bytes;
    if (footprint > MAX_FOOTPRINT) {
      keys.clear();
      slotsByDictionary.clear();
      footprint = bytes;
    }
  }
}
