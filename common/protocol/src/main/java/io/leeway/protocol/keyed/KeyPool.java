package io.leeway.protocol.keyed;

import java.util.HashMap;
import java.util.Map;

/**
 * Lets a process's dictionaries share equal keys, which saves memory and makes them quick to
 * compare.
 */
public final class KeyPool {
  /** Forgetting the keys only loses the sharing for a while. */
  private static final int MAX_FOOTPRINT = 16 << 20;

  private final Map<Key, Key> keys = new HashMap<>();
  private int footprint;

  public Key intern(Key key) {
    Key known = keys.get(key);
    if (known != null) {
      return known;
    }
    footprint += key.footprint();
    if (footprint > MAX_FOOTPRINT) {
      keys.clear();
      footprint = key.footprint();
    }
    keys.put(key, key);
    return key;
  }
}
