package io.leeway.catalog.state;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Keeps some results of a costly function, and starts afresh when it has too many. Any thread may
 * ask, and threads that race only repeat the work.
 */
public final class Remembered<K, V> {
  private final int most;
  private volatile Map<K, V> results = Map.of();

  public Remembered(int most) {
    this.most = most;
  }

  public V get(K key, Function<K, V> function) {
    Map<K, V> known = results;
    V result = known.get(key);
    if (result == null) {
      result = function.apply(key);
      Map<K, V> more = known.size() < most ? new HashMap<>(known) : new HashMap<>();
      more.put(key, result);
      results = more;
    }
    return result;
  }
}
