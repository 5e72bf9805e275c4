package io.leeway.agent.series;

import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.protocol.expression.NumericLabels;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The labels of a series, without its metric's name. A label with an empty value is the same as
 * none. Immutable, so agents in one process may share them.
 */
public final class Labels {
  private static final String[] NO_PAIRS = {};

  public static final Labels NONE = new Labels(NO_PAIRS, NO_PAIRS);

  private static final int BYTES_PER_LABEL = 56;
  public static final String EXPORTED = "exported_";

  /** The multiplier of Fibonacci hashing. */
  private static final long GOLDEN_RATIO = 0x9e37_79b9_7f4a_7c15L;

  /** Names and values in turn, in the order of the names. */
  private final String[] own;

  /**
   * More labels in the same form, which say where the series is from. All the series of an input
   * share this array, since a copy in each would take more memory than its samples do. It makes no
   * difference to the meaning which array a label is in.
   */
  private final String[] shared;

  private final int hash;

  private final int ownLength;

  // These three remember what every scrape, or every window of every agent in a process, asks.
  private boolean areKnownWellFormed;

  /** Its own labels alone, with {@linkplain #withNormalNumbers normal numbers}. */
  private @Nullable Labels normal;

  private @Nullable Key key;

  private Labels(String[] own, String[] shared) {
    this(own, shared, hashOf(own) + hashOf(shared), lengthOf(own));
  }

  private Labels(String[] own, String[] shared, int hash, int ownLength) {
    this.own = own;
    this.shared = shared;
    this.hash = hash;
    this.ownLength = ownLength;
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
    return kept.isEmpty() ? NONE : new Labels(kept.toArray(String[]::new), NO_PAIRS);
  }

  public static Labels read(WireReader in) {
    return of(in.labels());
  }

  public void write(WireWriter out) {
    out.unsigned(size());
    for (String text : pairs()) {
      out.text(text);
    }
  }

  /** The label's value, or the empty string. */
  public String get(String name) {
    String value = valueIn(own, name);
    return value.isEmpty() ? valueIn(shared, name) : value;
  }

  public Labels with(String name, String value) {
    Labels others = keeping(other -> !other.equals(name));
    return value.isEmpty()
        ? others
        : new Labels(merge(others.own, new String[] {name, value}), others.shared);
  }

  /**
   * Adds the labels that say where a series is from. As in Prometheus, a label of its own with the
   * same name gets the prefix {@code exported_}, as many times as it takes to find a free name.
   */
  public Labels from(Labels origin) {
    Labels free = (hasANameIn(origin) ? renamedApartFrom(origin) : this).inOneArray();
    Labels all = new Labels(free.own, origin.pairs(), free.hash + origin.hash, free.ownLength);
    all.normal = free.normal;
    return all;
  }

  /** Gives each of the {@link NumericLabels} its one spelling. */
  public Labels withNormalNumbers() {
    Labels known = shared.length == 0 ? normal : null;
    if (known != null) {
      return known;
    }
    Labels spelt = inOneArray();
    for (String name : NumericLabels.NAMES) {
      String value = get(name);
      String spelling = value.isEmpty() ? value : NumericLabels.normalize(value);
      spelt = spelling.equals(value) ? spelt : spelt.with(name, spelling);
    }
    spelt.normal = spelt;
    if (shared.length == 0) {
      normal = spelt;
    }
    return spelt;
  }

  /** Whether they are the very labels of an input's series, which all its windows share. */
  @SuppressWarnings("ReferenceEquality")
  public boolean areOfAnInput() {
    return normal == this;
  }

  /** Returns their values, in the order of the names. */
  public Key toKey() {
    Key known = key;
    if (known == null) {
      known = size() == 0 ? Key.NONE : new Key(List.copyOf(toMap().values()));
      key = known;
    }
    return known;
  }

  /** Returns equal labels, which {@link #from} can share among series without copying them. */
  public Labels inOneArray() {
    return shared.length == 0 ? this : new Labels(pairs(), NO_PAIRS);
  }

  public Labels keeping(Predicate<String> names) {
    String[] keptOwn = keeping(own, names);
    String[] keptShared = keeping(shared, names);
    if (keptOwn.length + keptShared.length == 0) {
      return NONE;
    }
    Labels bare = normal;
    if (keptShared.length == 0 && bare != null && bare.own == keptOwn) {
      return bare;
    }
    return keptOwn == own && keptShared == shared ? this : new Labels(keptOwn, keptShared);
  }

  /** Returns whether both have a label, and are sure to be equal but for its value. */
  @SuppressWarnings("ReferenceEquality") // The series of one input share their origin's array.
  public boolean differOnlyIn(String name, Labels other) {
    if (shared != other.shared || own.length != other.own.length) {
      return false;
    }
    boolean hasName = false;
    for (int i = 0; i < own.length; i += 2) {
      boolean isNamed = own[i].equals(name);
      if (!own[i].equals(other.own[i]) || !(isNamed || own[i + 1].equals(other.own[i + 1]))) {
        return false;
      }
      hasName |= isNamed;
    }
    return hasName;
  }

  /** Hands over each name and its value. */
  public void forEach(BiConsumer<String, String> action) {
    for (int i = 0; i < own.length; i += 2) {
      action.accept(own[i], own[i + 1]);
    }
    for (int i = 0; i < shared.length; i += 2) {
      action.accept(shared[i], shared[i + 1]);
    }
  }

  public List<String> namesAndValues() {
    return List.of(pairs());
  }

  public int size() {
    return (own.length + shared.length) / 2;
  }

  /** Counts the characters in the names and the values. */
  public int length() {
    return ownLength + lengthOf(shared);
  }

  /**
   * Returns about how many numbers would take as much memory, if only the origin's text were
   * shared.
   */
  public int cells() {
    return size() + ownLength / Double.BYTES;
  }

  /** Returns about how much memory they take, with the text that they were parsed from. */
  public int bytes() {
    return BYTES_PER_LABEL * (size() + 2) + 2 * length();
  }

  /** Whether they are over {@link SeriesLimits#LABEL_CHARACTERS}. */
  public boolean areTooLong() {
    return length() > SeriesLimits.LABEL_CHARACTERS;
  }

  /** Whether they are Unicode text. Labels that are not could become equal on the wire. */
  public boolean areWellFormed() {
    if (!areKnownWellFormed) {
      areKnownWellFormed = Arrays.stream(pairs()).allMatch(WireWriter::isWellFormed);
    }
    return areKnownWellFormed;
  }

  public SortedMap<String, String> toMap() {
    String[] pairs = pairs();
    SortedMap<String, String> labels = new TreeMap<>();
    for (int i = 0; i < pairs.length; i += 2) {
      labels.put(pairs[i], pairs[i + 1]);
    }
    return labels;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other || (other instanceof Labels that && hash == that.hash && hasPairsOf(that));
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return toMap().toString();
  }

  private boolean hasANameIn(Labels other) {
    String[] pairs = pairs();
    for (int i = 0; i < pairs.length; i += 2) {
      if (!other.get(pairs[i]).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private Labels renamedApartFrom(Labels origin) {
    List<String> clashes = new ArrayList<>(origin.toMap().keySet());
    clashes.removeIf(name -> get(name).isEmpty());
    clashes.sort(Comparator.comparingInt(String::length));
    Labels renamed = this;
    for (String name : clashes) {
      String free = EXPORTED + name;
      while (!renamed.get(free).isEmpty() || !origin.get(free).isEmpty()) {
        free = EXPORTED + free;
      }
      renamed = renamed.with(name, "").with(free, get(name));
    }
    return renamed;
  }

  private boolean hasPairsOf(Labels other) {
    return Arrays.equals(shared, other.shared)
        ? Arrays.equals(own, other.own)
        : Arrays.equals(pairs(), other.pairs());
  }

  /** Returns all the names and values in turn, in the order of the names. */
  private String[] pairs() {
    return merge(own, shared);
  }

  private static String valueIn(String[] pairs, String name) {
    for (int i = 0; i < pairs.length; i += 2) {
      if (pairs[i].equals(name)) {
        return pairs[i + 1];
      }
    }
    return "";
  }

  /** Adds up a scrambled hash of each label, so the result is the same however they are divided. */
  private static int hashOf(String[] pairs) {
    int sum = 0;
    for (int i = 0; i < pairs.length; i += 2) {
      long label = 31L * pairs[i].hashCode() + pairs[i + 1].hashCode();
      sum += Long.hashCode(label * GOLDEN_RATIO);
    }
    return sum;
  }

  private static int lengthOf(String[] pairs) {
    int length = 0;
    for (String text : pairs) {
      length += text.length();
    }
    return length;
  }

  /** Returns the same array if every label is kept. */
  private static String[] keeping(String[] pairs, Predicate<String> names) {
    String[] kept = NO_PAIRS;
    int length = 0;
    for (int i = 0; i < pairs.length; i += 2) {
      if (names.test(pairs[i])) {
        kept = length == 0 ? new String[pairs.length] : kept;
        kept[length++] = pairs[i];
        kept[length++] = pairs[i + 1];
      }
    }
    if (length == pairs.length) {
      return pairs;
    }
    return length == 0 ? NO_PAIRS : Arrays.copyOf(kept, length);
  }

  /** Joins two sets of labels that have no name in common. */
  private static String[] merge(String[] first, String[] second) {
    if (first.length == 0 || second.length == 0) {
      return first.length == 0 ? second : first;
    }
    String[] merged = new String[first.length + second.length];
    int i = 0;
    int j = 0;
    while (i + j < merged.length) {
      if (j == second.length || (i < first.length && first[i].compareTo(second[j]) < 0)) {
        System.arraycopy(first, i, merged, i + j, 2);
        i += 2;
      } else {
        System.arraycopy(second, j, merged, i + j, 2);
        j += 2;
      }
    }
    return merged;
  }
}
