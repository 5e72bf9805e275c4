package io.leeway.coordinator.alert;

import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.PageChange;
import io.leeway.catalog.state.StandingQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The pages without rows that an earlier run of this coordinator saved. Each waits here until its
 * alert has been answered by a confirmed catalog, which then tells whether it still needs a row.
 */
final class SavedPages {
  private final Map<String, List<PageChange.Row>> byQuery = new HashMap<>();
  private long expiresUs;

  void restore(List<PageChange.Row> rows, long untilUs) {
    rows.forEach(row -> byQuery.computeIfAbsent(row.query(), first -> new ArrayList<>()).add(row));
    expiresUs = untilUs;
  }

  /** Returns those of an alert, unless it has been edited or replaced since. */
  List<Page> of(StandingQuery query) {
    List<PageChange.Row> rows = byQuery.get(query.id());
    return rows == null
        ? List.of()
        : rows.stream()
            .filter(row -> row.sinceUs() == query.sinceUs())
            .map(PageChange.Row::page)
            .toList();
  }

  List<Page> take(StandingQuery query) {
    List<Page> pages = of(query);
    byQuery.remove(query.id());
    return pages;
  }

  /** Returns all that have not been taken. Those of deleted alerts go when they expire. */
  Stream<PageChange.Row> all(long nowUs) {
    if (nowUs > expiresUs) {
      byQuery.clear();
    }
    return byQuery.values().stream().flatMap(List::stream);
  }
}
