package io.leeway.coordinator.alert;

import io.leeway.catalog.state.Page;
import io.leeway.model.formula.Labels;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** Lets the waits of one alert's silent targets run while the catalog is too slow to take them. */
final class RowlessWaits {
  private final Map<Labels, Page> waits = new TreeMap<>();

  /** The writes of the latest review that would begin such a wait. */
  private List<Page> candidates = List.of();

  /** Takes the writes of a review, and the silent targets that still have no row. */
  void onReview(List<Page> writes, Collection<Labels> targets) {
    if (targets.isEmpty()) {
      waits.clear();
      candidates = List.of();
      return;
    }
    Set<Labels> silent = new TreeSet<>(targets);
    waits.keySet().retainAll(silent);
    candidates =
        writes.stream().filter(row -> !row.isActive() && silent.contains(row.labels())).toList();
  }

  /** Stands in for the latest review's writes. */
  void standIn() {
    candidates.forEach(row -> waits.putIfAbsent(row.labels(), row));
    candidates = List.of();
  }

  /** Returns the catalog's rows, and the waits that it lacks. */
  SortedMap<Labels, Page> beside(SortedMap<Labels, Page> rows) {
    if (waits.isEmpty()) {
      return rows;
    }
    SortedMap<Labels, Page> all = new TreeMap<>(waits);
    all.putAll(rows);
    return all;
  }
}
