package io.leeway.relay.evidence;

import io.leeway.link.evidence.Recall;
import io.leeway.link.evidence.Recalled;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** The values that sources had just before their latest losses of series. It outlasts sessions. */
final class GoneSeries {
  private static final long MOST_BYTES = 4_000_000;

  /** About what a record, or one of its values, takes besides its characters. */
  private static final long ENTRY_BYTES = 120;

  private final Map<Recall.Item, Recalled.LastValue> oldestFirst = new LinkedHashMap<>();
  private long bytes;

  void add(Recalled.LastValue before) {
    remove(before.item());
    oldestFirst.put(before.item(), before);
    bytes += bytesOf(before);
    while (bytes > MOST_BYTES) {
      remove(oldestFirst.keySet().iterator().next());
    }
  }

  Optional<Recalled.LastValue> find(Recall.Item item) {
    return Optional.ofNullable(oldestFirst.get(item));
  }

  private void remove(Recall.Item item) {
    Recalled.LastValue removed = oldestFirst.remove(item);
    bytes -= removed == null ? 0 : bytesOf(removed);
  }

  private static long bytesOf(Recalled.LastValue last) {
    return ENTRY_BYTES
        + last.values().stream().mapToLong(value -> ENTRY_BYTES + value.key().length()).sum();
  }
}
