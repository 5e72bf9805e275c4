package io.leeway.server.series;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A track's labels as a key in a hash table. A map's own hash code is a plain sum, so numbered
 * queries with numbered groups would collide by the hundred. It has an order, so that names chosen
 * to collide are still found quickly.
 */
record TrackKey(Map<String, String> labels, int hash) implements Comparable<TrackKey> {
  TrackKey(Map<String, String> labels) {
    this(labels, hashOf(labels));
  }

  @Override
  public int hashCode() {
    return hash;
  }

  private static int hashOf(Map<String, String> labels) {
    int hash = 0;
    for (Map.Entry<String, String> label : labels.entrySet()) {
      hash += HashCommon.murmurHash3(label.hashCode());
    }
    return hash;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TrackKey that && labels.equals(that.labels);
  }

  @Override
  public int compareTo(TrackKey other) {
    return LabelOrder.compare(labels, other.labels);
  }
}
