package io.leeway.agent.series;

import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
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

  private static final String EXPORTED = "exported_";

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
      if (labels.put(namesAndValues[i], namesAndValues[i + 1]) != null) {
        throw new IllegalArgumentException("give the label " + namesAndValues[i] + " only once");
      }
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
    Labels others = keeping(other -> !other.equals(name));
    return value.isEmpty() ? others : others.merge(new Labels(new String[] {name, value}));
  }

  /**
   * Adds the labels that say where a series is from. As in Prometheus, a label of its own with the
   * same name gets the prefix {@code exported_}, as many times as it takes to find a free name.
   */
  public Labels from(Labels origin) {
    List<String> clashes = new ArrayList<>(0);
    for (int i = 0; i < origin.pairs.length; i += 2) {
      if (!get(origin.pairs[i]).isEmpty()) {
        clashes.add(origin.pairs[i]);
      }
    }
    clashes.sort(Comparator.comparingInt(String::length));
    Labels own = this;
    for (String name : clashes) {
      String free = EXPORTED + name;
      while (!own.get(free).isEmpty() || !origin.get(free).isEmpty()) {
        free = EXPORTED + free;
      }
      own = own.with(name, "").with(free, get(name));
    }
    return own.merge(origin);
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

  List<String> namesAndValues() {
    return List.of(pairs);
  }

  int size() {
    return pairs.length / 2;
  }

  /** Counts the characters in the names and the values. */
  int length() {
    int length = 0;
    for (String text : pairs) {
      length += text.length();
    }
    return length;
  }

  /** Returns about how many numbers would take as much memory, if no text were shared. */
  int cells() {
    return size() + length() / Double.BYTES;
  }

  /** Whether they are over {@link SeriesLimits#LABEL_CHARACTERS}. */
  public boolean areTooLong() {
    return length() > SeriesLimits.LABEL_CHARACTERS;
  }

  /** Whether they are Unicode text. Labels that are not could become equal on the wire. */
  boolean areWellFormed() {
    for (String text : pairs) {
      if (!WireWriter.isWellFormed(text)) {
        return false;
      }
    }
    return true;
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

  /** Joins two sets of labels that have no name in common. */
  private Labels merge(Labels other) {
    if (pairs.length == 0 || other.pairs.length == 0) {
      return pairs.length == 0 ? other : this;
    }
    String[] merged = new String[pairs.length + other.pairs.length];
    int mine = 0;
    int theirs = 0;
    while (mine + theirs < merged.length) {
      if (theirs == other.pairs.length
          || (mine < pairs.length && pairs[mine].compareTo(other.pairs[theirs]) < 0)) {
        System.arraycopy(pairs, mine, merged, mine + theirs, 2);
        mine += 2;
      } else {
        System.arraycopy(other.pairs, theirs, merged, mine + theirs, 2);
        theirs += 2;
      }
    }
    return new Labels(merged);
  }
}
