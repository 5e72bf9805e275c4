package io.leeway.model.formula;

import java.util.AbstractMap;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An unchanging map of a group's labels, some of which may be empty. A group is looked up several
 * times at each beat, so the map keeps its hash and its {@link Labels}.
 */
public final class LabelMap extends AbstractMap<String, String>
    implements SortedMap<String, String> {
  private final SortedMap<String, String> map;
  private final int size;

  /* Threads that race only repeat the work. */
  private @Nullable Labels labels;
  private int hash;

  private LabelMap(SortedMap<String, String> map) {
    this.map = Collections.unmodifiableSortedMap(map);
    this.size = map.size();
  }

  /** Takes a map that nobody will change. */
  public static LabelMap of(SortedMap<String, String> labels) {
    return labels instanceof LabelMap same ? same : new LabelMap(labels);
  }

  Labels labels() {
    Labels known = labels;
    if (known == null) {
      known = Labels.of(map);
      labels = known;
    }
    return known;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public @Nullable String get(Object name) {
    return map.get(name);
  }

  @Override
  public boolean containsKey(Object name) {
    return map.containsKey(name);
  }

  @Override
  public Set<String> keySet() {
    return map.keySet();
  }

  @Override
  public Collection<String> values() {
    return map.values();
  }

  @Override
  public Set<Entry<String, String>> entrySet() {
    return map.entrySet();
  }

  @Override
  public void forEach(BiConsumer<? super String, ? super String> action) {
    map.forEach(action);
  }

  @Override
  public @Nullable Comparator<? super String> comparator() {
    return map.comparator();
  }

  @Override
  public SortedMap<String, String> subMap(String from, String to) {
    return map.subMap(from, to);
  }

  @Override
  public SortedMap<String, String> headMap(String to) {
    return map.headMap(to);
  }

  @Override
  public SortedMap<String, String> tailMap(String from) {
    return map.tailMap(from);
  }

  @Override
  public String firstKey() {
    return map.firstKey();
  }

  @Override
  public String lastKey() {
    return map.lastKey();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    if (other instanceof LabelMap that) {
      return this == that
          || (size == that.size
              && labels().equals(that.labels())
              && (labels().size() == size || map.equals(that.map)));
    }
    return map.equals(other);
  }

  @Override
  public int hashCode() {
    int known = hash;
    if (known == 0 && size > 0) {
      known = map.hashCode();
      hash = known;
    }
    return known;
  }
}
