package io.leeway.agent.series;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The labels of a series, without its metric's name. A label with an empty value is the same as
 * none. Immutable, so agents in one process may share them.
 */
public final class Labels {
  public static final Labels NONE = new Labels(new String[0]);

  /** Names and values in turn, in the order of the names. */
  private final String[] pairs;

  private final int hash;

  private Labels(String[] pairs) {
    this.pairs = pairs;
    this.hash = Arrays.hashCode(pairs);
  }

  /** From names and values in turn. */
  public static Labels of(String... namesAndValues) {
    if (namesAndValues.length % 2 != 0) {
      throw new IllegalArgumentException("give each label a name and a value");
    }
    SortedMap<String, String> labels = new TreeMap<>();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      labels.put(namesAndValues[i], namesAndValues[i + 1]);
    }
    return of(labels);
  }

  public static Labels of(Map<String, String> labels) {
    List<String> kept = new ArrayList<>();
    new TreeMap<>(labels)
        .forEach(
            (name, value) -> {
              if (!value.isEmpty()) {
                Collections.addAll(kept, name, value);
              }
            });
    String[] pairs = kept.toArray(String[]::new);
    return pairs.length == 0 ? NONE : new Labels(pairs);
  }

  /** The label's value, or the empty string. */
  public String get(String name) {
    for (int i = 0; i < pairs.length; i += 2) {
      if (pairs[i].equals(name)) {
        return pairs[i + 1];
      }
    }
    return "";
  }

  public Labels with(String name, String value) {
    SortedMap<String, String> labels = toMap();
    labels.put(name, value);
    return of(labels);
  }

  /**
   * Adds the labels that say where a series is from. A label of its own with the same name gets the
   * prefix {@code exported_}.
   */
  public Labels from(Labels origin) {
    if (origin.pairs.length == 0) {
      return this;
    }
    SortedMap<String, String> labels = apartFrom(origin).toMap();
    labels.putAll(origin.toMap());
    return of(labels);
  }

  /** Renames each label that the other has too, as Prometheus does for a target's labels. */
  Labels apartFrom(Labels other) {
    Labels renamed = this;
    for (int i = 0; i < pairs.length; i += 2) {
      if (!other.get(pairs[i]).isEmpty()) {
        renamed = renamed.with(pairs[i], "").with("exported_" + pairs[i], pairs[i + 1]);
      }
    }
    return renamed;
  }

  Labels keeping(Predicate<String> names) {
    String[] kept = new String[pairs.length];
    int length = 0;
    for (int i = 0; i < pairs.length; i += 2) {
      if (names.test(pairs[i])) {
        kept[length++] = pairs[i];
        kept[length++] = pairs[i + 1];
      }
    }
    if (length == pairs.length) {
      return this;
    }
    return length == 0 ? NONE : new Labels(Arrays.copyOf(kept, length));
  }

  /** The label's value, or that of the server's label of the same name. */
  String get(String name, Labels server) {
    String own = get(name);
    return own.isEmpty() ? server.get(name) : own;
  }

  String[] namesAndValues() {
    return pairs.clone();
  }

  /** Whether they are over {@link SeriesLimits#LABEL_CHARACTERS}. */
  public boolean areTooLong() {
    int length = 0;
    for (String text : pairs) {
      length += text.length();
    }
    return length > SeriesLimits.LABEL_CHARACTERS;
  }

  public SortedMap<String, String> toMap() {
    SortedMap<String, String> labels = new TreeMap<>();
    for (int i = 0; i < pairs.length; i += 2) {
      labels.put(pairs[i], pairs[i + 1]);
    }
    return labels;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Labels that && hash == that.hash && Arrays.equals(pairs, that.pairs));
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return toMap().toString();
  }
}
