package io.leeway.model.formula;

import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.PackedLabels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The name of a group. As in PromQL, a label with the empty value is the same as none. One is made
 * and looked up for every group at every beat, so it is a flat array that keeps its hash.
 */
public final class Labels implements Comparable<Labels> {
  public static final Labels NONE = new Labels(new String[0]);

  private static final int CHARACTERS_PER_STEP = 16;

  /** Each name and then its value, in the order of the names. */
  private final String[] pairs;

  private final int hash;

  private Labels(String[] pairs) {
    this.pairs = pairs;
    this.hash = Arrays.hashCode(pairs);
  }

  /** Each of these sorted names, with the value in the same place. */
  public static Labels of(List<String> names, List<String> values) {
    String[] pairs = new String[2 * names.size()];
    int length = 0;
    for (int index = 0; index < names.size(); index++) {
      String value = values.get(index);
      if (!value.isEmpty()) {
        pairs[length++] = names.get(index);
        pairs[length++] = value;
      }
    }
    return new Labels(length == pairs.length ? pairs : Arrays.copyOf(pairs, length));
  }

  public static Labels of(SortedMap<String, String> labels) {
    if (labels instanceof LabelMap kept) {
      return kept.labels();
    } else if (labels.isEmpty()) {
      return NONE;
    }
    String[] pairs = new String[2 * labels.size()];
    int length = 0;
    for (Map.Entry<String, String> label : labels.entrySet()) {
      if (!label.getValue().isEmpty()) {
        pairs[length++] = label.getKey();
        pairs[length++] = label.getValue();
      }
    }
    return new Labels(length == pairs.length ? pairs : Arrays.copyOf(pairs, length));
  }

  int size() {
    return pairs.length / 2;
  }

  public String get(String name) {
    for (int index = 0; index < pairs.length; index += 2) {
      if (pairs[index].equals(name)) {
        return pairs[index + 1];
      }
    }
    return "";
  }

  /** A new map of those that it has. */
  public SortedMap<String, String> toMap() {
    SortedMap<String, String> map = new TreeMap<>();
    for (int index = 0; index < pairs.length; index += 2) {
      map.put(pairs[index], pairs[index + 1]);
    }
    return map;
  }

  /** Returns a map that is in the order of the names, and must not be changed. */
  public Map<String, String> inOrder() {
    return pairs.length == 2 ? Map.of(pairs[0], pairs[1]) : toMap();
  }

  public String firstValue() {
    return pairs[1];
  }

  /** What it costs to look this name up, to compare it, or to make another from it. */
  public int stepsToRead() {
    int characters = 0;
    for (String text : pairs) {
      characters += text.length();
    }
    return stepsToRead(pairs.length / 2, characters);
  }

  static int stepsToRead(int labels, int characters) {
    return 1 + labels + characters / CHARACTERS_PER_STEP;
  }

  /** The names must be sorted. */
  public Labels only(List<String> names) {
    if (names.isEmpty()) {
      return NONE;
    }
    List<String> values = new ArrayList<>(names.size());
    names.forEach(name -> values.add(get(name)));
    return of(names, values);
  }

  Labels only(LabelChoice choice) {
    if (choice.mode() == LabelChoice.Mode.ONLY) {
      return only(choice.labels());
    }
    SortedMap<String, String> kept = toMap();
    choice.labels().forEach(kept::remove);
    return of(kept);
  }

  /** Returns them with the {@linkplain PackedLabels packed} ones in place of their package. */
  public Labels unpacked() {
    SortedMap<String, String> all = toMap();
    all.remove(PackedLabels.NAME);
    List<String> packed = PackedLabels.unpack(get(PackedLabels.NAME));
    for (int index = 0; packed != null && index < packed.size(); index += 2) {
      all.putIfAbsent(packed.get(index), packed.get(index + 1));
    }
    return packed == null ? this : of(all);
  }

  /** Returns whether some names of a formula's labels say that it may have any others too. */
  public static boolean areOpen(List<String> names) {
    return names.contains(PackedLabels.NAME);
  }

  /** Returns the names that groups may have after a choice, given those that they had before. */
  static List<String> namesKept(LabelChoice choice, List<String> names) {
    return choice.mode() == LabelChoice.Mode.ONLY
        ? choice.labels()
        : names.stream().filter(choice::keeps).toList();
  }

  Labels with(String name, String value) {
    SortedMap<String, String> changed = toMap();
    changed.put(name, value);
    return of(changed);
  }

  @Override
  public int compareTo(Labels other) {
    return equals(other) ? 0 : Arrays.compare(pairs, other.pairs);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Labels that && hash == that.hash && Arrays.equals(pairs, that.pairs);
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
