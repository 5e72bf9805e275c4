package io.leeway.model.roster;

import io.leeway.model.work.WorkMeter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Says which group of a query's members answers for each group of its answer. A server that lacks a
 * label may have series with any value of it, so several could. The one with the most labels does.
 */
public final class GroupOwners {
  private static final Comparator<List<String>> MOST_FIRST =
      Comparator.comparing((List<String> names) -> -names.size())
          .thenComparing(names -> names.toArray(String[]::new), Arrays::compare);

  private final NavigableMap<List<String>, Set<SortedMap<String, String>>> byNames =
      new TreeMap<>(MOST_FIRST);

  /** Takes the labels of each {@linkplain Grouping#groupOf group of members}. */
  public GroupOwners(Collection<SortedMap<String, String>> groups) {
    for (SortedMap<String, String> group : groups) {
      byNames
          .computeIfAbsent(List.copyOf(group.keySet()), first -> new LinkedHashSet<>())
          .add(group);
    }
  }

  public boolean hasTheGroupsOf(GroupOwners other) {
    return byNames.equals(other.byNames);
  }

  /** Returns the group of members that answers for some labels, or null if none could have them. */
  public @Nullable SortedMap<String, String> ownerOf(Map<String, String> labels) {
    for (Map.Entry<List<String>, Set<SortedMap<String, String>>> alike : byNames.entrySet()) {
      SortedMap<String, String> group = new TreeMap<>();
      alike.getKey().forEach(name -> group.put(name, labels.getOrDefault(name, "")));
      if (alike.getValue().contains(group)) {
        return group;
      }
    }
    return null;
  }

  /** Returns the other groups of members for some of whose series this one may answer. */
  public List<SortedMap<String, String>> lendersTo(
      SortedMap<String, String> group, WorkMeter meter) {
    List<SortedMap<String, String>> lenders = new ArrayList<>();
    for (Set<SortedMap<String, String>> alike :
        byNames.tailMap(List.copyOf(group.keySet()), false).values()) {
      meter.charge(alike.size());
      alike.stream().filter(other -> agree(group, other)).forEach(lenders::add);
    }
    return lenders;
  }

  private static boolean agree(Map<String, String> one, Map<String, String> other) {
    return other.entrySet().stream()
        .allMatch(
            label -> one.getOrDefault(label.getKey(), label.getValue()).equals(label.getValue()));
  }
}
