package io.leeway.server.alerting;

import io.leeway.server.series.ExportedLabels;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the groups all of whose labels a page has. The prefix {@code exported_} is ignored, since
 * it comes and goes when an operator changes the query's own labels.
 */
final class GroupIndex<T> {
  private record Entry<T>(Set<String> pairs, T group) {}

  /** Each group is kept under just one of its labels, the one that had the fewest groups. */
  private final Map<String, List<Entry<T>>> byPair = new HashMap<>();

  void add(Map<String, String> labels, T group) {
    Set<String> pairs = pairsOf(labels);
    String rarest = Collections.min(pairs, Comparator.comparingInt(pair -> under(pair).size()));
    byPair.computeIfAbsent(rarest, unused -> new ArrayList<>()).add(new Entry<>(pairs, group));
  }

  Stream<T> matching(Map<String, String> pageLabels) {
    Set<String> pairs = pairsOf(pageLabels);
    return pairs.stream()
        .flatMap(pair -> under(pair).stream())
        .filter(entry -> pairs.containsAll(entry.pairs()))
        .map(Entry::group);
  }

  private List<Entry<T>> under(String pair) {
    return byPair.getOrDefault(pair, List.of());
  }

  /** Each set has the empty text too, so that a group without labels has a place. */
  private static Set<String> pairsOf(Map<String, String> labels) {
    Set<String> pairs = new HashSet<>(Set.of(""));
    labels.forEach((name, value) -> pairs.add(ExportedLabels.withoutPrefixes(name) + "=" + value));
    return pairs;
  }
}
