package io.leeway.coordinator.alert;

import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.Pages;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.formula.Labels;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Stands in for the rows of one alert that the catalog is too slow to take. A firing pages without
 * its row, and the wait of a silent target runs without one. Nothing here ends a page: each is held
 * until its row is written, and then ends as any other does.
 */
final class RowlessPages {
  private final Map<Labels, Page> pages = new TreeMap<>();
  private final Map<Labels, Page> waits = new TreeMap<>();

  /** The writes of the latest review that would begin a page, or a silent target's wait. */
  private List<Page> candidates = List.of();

  /**
   * Takes the outcome of a review.
   *
   * @param firings the groups whose firings are still to be written
   * @param targets the silent targets that still have no row
   */
  void onReview(List<Page> writes, Set<Labels> firings, Collection<Labels> targets) {
    Set<Labels> silent = new TreeSet<>(targets);
    pages.keySet().retainAll(firings);
    waits.keySet().retainAll(silent);
    candidates =
        writes.stream()
            .filter(row -> (row.isActive() ? firings : silent).contains(row.labels()))
            .toList();
  }

  void restore(Page saved) {
    pages.put(saved.labels(), saved);
  }

  /** Takes an active row of the catalog, which pages from now on. */
  void onWritten(Page row) {
    pages.remove(row.labels());
  }

  /** Stands in for the latest review's writes, and returns whether there were any new ones. */
  boolean standIn(StandingQuery query, Pages recorded, long nowUs) {
    int before = pages.size() + waits.size();
    for (Page row : candidates) {
      if (recorded.rowOf(query.id(), row.group()).isSent()) {
        continue;
      } else if (!row.isActive()) {
        waits.putIfAbsent(row.labels(), row);
      } else if (hasRoomFor(query, recorded, row)) {
        int number = recorded.ends().nextNumber(query, row, nowUs);
        pages.putIfAbsent(row.labels(), row.stored(row.version(), row.excused(), number));
      }
    }
    candidates = List.of();
    return pages.size() + waits.size() > before;
  }

  /** Returns whether a group has a page here, or the catalog could take its row beside those. */
  boolean hasRoomFor(StandingQuery query, Pages recorded, Page row) {
    return pages.containsKey(row.labels()) || recorded.hasRoomFor(query, row, pages.size());
  }

  List<Page> pages() {
    return List.copyOf(pages.values());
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
