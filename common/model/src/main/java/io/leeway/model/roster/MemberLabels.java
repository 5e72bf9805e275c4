package io.leeway.model.roster;

import io.leeway.protocol.datagram.Names;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A member's labels, which never change. They take a fifth of the memory of a tree. */
final class MemberLabels extends AbstractMap<String, String> implements SortedMap<String, String> {
  /** Each name and then its value, in order of name. A fleet repeats them, so they are interned. */
  private final String[] texts;

  MemberLabels(String[] texts) {
    this.texts = texts;
    Names.checkLabels(this);
  }

  static MemberLabels copyOf(Map<String, String> labels) {
    if (labels instanceof MemberLabels same) {
      return same;
    }
    String[] texts = new String[2 * labels.size()];
    int next = 0;
    for (Map.Entry<String, String> label : new TreeMap<>(labels).entrySet()) {
      texts[next++] = label.getKey().intern();
      texts[next++] = label.getValue().intern();
    }
    return new MemberLabels(texts);
  }

  /** Returns whether both have the same names, and the same ones of them have values. */
  boolean hasSameNamesAs(MemberLabels other) {
    boolean same = texts.length == other.texts.length;
    for (int at = 0; same && at < texts.length; at += 2) {
      same =
          texts[at].equals(other.texts[at])
              && texts[at + 1].isEmpty() == other.texts[at + 1].isEmpty();
    }
    return same;
  }

  @Override
  public int size() {
    return texts.length / 2;
  }

  @Override
  public @Nullable String get(Object name) {
    for (int at = 0; at < texts.length; at += 2) {
      if (texts[at].equals(name)) {
        return texts[at + 1];
      }
    }
    return null;
  }

  @Override
  public boolean containsKey(Object name) {
    return get(name) != null;
  }

  @Override
  public void forEach(BiConsumer<? super String, ? super String> action) {
    for (int at = 0; at < texts.length; at += 2) {
      action.accept(texts[at], texts[at + 1]);
    }
  }

  @Override
  public Set<Map.Entry<String, String>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Map.Entry<String, String>> iterator() {
        return IntStream.range(0, size())
            .mapToObj(label -> Map.entry(texts[2 * label], texts[2 * label + 1]))
            .iterator();
      }

      @Override
      public int size() {
        return MemberLabels.this.size();
      }
    };
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof MemberLabels that
        ? Arrays.equals(texts, that.texts)
        : super.equals(other);
  }

  @Override
  public int hashCode() {
    int hash = 0;
    for (int at = 0; at < texts.length; at += 2) {
      hash += texts[at].hashCode() ^ texts[at + 1].hashCode();
    }
    return hash;
  }

  @Override
  public @Nullable Comparator<? super String> comparator() {
    return null;
  }

  @Override
  public SortedMap<String, String> subMap(String from, String until) {
    return asTree().subMap(from, until);
  }

  @Override
  public SortedMap<String, String> headMap(String until) {
    return asTree().headMap(until);
  }

  @Override
  public SortedMap<String, String> tailMap(String from) {
    return asTree().tailMap(from);
  }

  @Override
  public String firstKey() {
    return asTree().firstKey();
  }

  @Override
  public String lastKey() {
    return asTree().lastKey();
  }

  private SortedMap<String, String> asTree() {
    return Collections.unmodifiableSortedMap(new TreeMap<>(this));
  }
}
