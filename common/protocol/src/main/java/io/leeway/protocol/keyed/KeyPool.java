package io.leeway.protocol.keyed;

import java.util.HashMap;
import java.util.Map;

/**
 * Lets a process's dictionaries share equal keys, which saves memory and makes them quick to
 * compare.
 */
public final class KeyPool {
  /** Forgetting them only loses the sharing for a while. */
  private static final int MAX_KEYS = 50_000;

  private static final int MAX_CHARACTERS = 4 << 20;

  private final Map<Key, Key> keys = new HashMap<>();
  private int characters;

  public Key intern(Key key) {
    Key known = keys.get(key);
    if (known != null) {
      return known;
    }
    characters += key.length();
    if (keys.size() == MAX_KEYS || characters > MAX_CHARACTERS) {
      keys.clear();
      characters = key.length();
    }
    keys.put(key, key);
    return key;
  }
}
