package io.leeway.agent.series.value;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;

/**
 * Remembers a function's results until the collector next runs, so that agents which share a
 * process work out only one. A result follows from its unchanging argument alone, and so is never
 * stale. Any thread may call.
 */
public final class Memo<K, V> {
  private static final int SLOTS = 2_039;

  private final AtomicReferenceArray<WeakReference<Map.Entry<K, V>>> byHash =
      new AtomicReferenceArray<>(SLOTS);
  private final Function<K, V> function;

  public Memo(Function<K, V> function) {
    this.function = function;
  }

  public V of(K argument) {
    int slot = Math.floorMod(argument.hashCode(), SLOTS);
    WeakReference<Map.Entry<K, V>> reference = byHash.get(slot);
    Map.Entry<K, V> known = reference == null ? null : reference.get();
    if (known == null || !known.getKey().equals(argument)) {
      known = Map.entry(argument, function.apply(argument));
      byHash.lazySet(slot, new WeakReference<>(known));
    }
    return known.getValue();
  }
}
