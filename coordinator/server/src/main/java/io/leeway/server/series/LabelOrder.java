package io.leeway.server.series;

import java.util.Iterator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Orders sets of labels. An agent can choose thousands whose hash codes are equal, and a hash table
 * of keys that have no order would then take quadratic time.
 */
public final class LabelOrder {
  private LabelOrder() {}

  /** Use this in place of a hash table whose keys are sets of labels. */
  public static <V> Map<Map<String, String>, V> newMap() {
    return new TreeMap<>(LabelOrder::compare);
  }

  static int compare(Map<String, String> one, Map<String, String> other) {
    int order = Integer.compare(one.size(), other.size());
    Iterator<Map.Entry<String, String>> ofOne = byName(one);
    Iterator<Map.Entry<String, String>> ofOther = byName(other);
    while (order == 0 && ofOne.hasNext()) {
      Map.Entry<String, String> first = ofOne.next();
      Map.Entry<String, String> second = ofOther.next();
      order = first.getKey().compareTo(second.getKey());
      order = order == 0 ? first.getValue().compareTo(second.getValue()) : order;
    }
    return order;
  }

  private static Iterator<Map.Entry<String, String>> byName(Map<String, String> labels) {
    return (labels instanceof SortedMap ? labels : new TreeMap<>(labels)).entrySet().iterator();
  }
}
