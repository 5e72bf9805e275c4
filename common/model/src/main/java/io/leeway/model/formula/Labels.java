package io.leeway.model.formula;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The name of a group. As in PromQL, a label with the empty value is the same as none. */
public record Labels(SortedMap<String, String> values) implements Comparable<Labels> {
  public static final Labels NONE = new Labels(new TreeMap<>());

  public Labels {
    values = new TreeMap<>(values);
    values.values().removeIf(String::isEmpty);
    values = Collections.unmodifiableSortedMap(values);
  }

  /** Each name with the value in the same place. */
  public static Labels of(List<String> names, List<String> values) {
    SortedMap<String, String> labels = new TreeMap<>();
    for (int index = 0; index < names.size(); index++) {
      labels.put(names.get(index), values.get(index));
    }
    return new Labels(labels);
  }

  public String get(String name) {
    return values.getOrDefault(name, "");
  }

  /** Exactly these labels, the empty ones included. */
  public SortedMap<String, String> spelledOut(List<String> names) {
    SortedMap<String, String> all = new TreeMap<>();
    names.forEach(name -> all.put(name, get(name)));
    return all;
  }

  Labels only(List<String> names) {
    return names.containsAll(values.keySet()) ? this : new Labels(spelledOut(names));
  }

  Labels with(String name, String value) {
    SortedMap<String, String> changed = new TreeMap<>(values);
    changed.put(name, value);
    return new Labels(changed);
  }

  @Override
  public int compareTo(Labels other) {
    SortedSet<String> names = new TreeSet<>(values.keySet());
    names.addAll(other.values.keySet());
    for (String name : names) {
      int order = get(name).compareTo(other.get(name));
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
