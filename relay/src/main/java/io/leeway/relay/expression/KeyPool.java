package io.leeway.relay.expression;

import io.leeway.protocol.keyed.Key;
import java.util.HashMap;
import java.util.Map;

/** Lets a zone's agents share equal keys, which saves memory and makes them quick to compare. */
public final class KeyPool {
  /** Forgetting them only loses the sharing for a while. */
  private static final int MAX_KEYS = 50_000;

  private final Map<Key, Key> keys = new HashMap<>();

  Key intern(Key key) {
    if (keys.size() == MAX_KEYS) {
      keys.clear();
    }
    return keys.computeIfAbsent(key, first -> key);
  }
}
