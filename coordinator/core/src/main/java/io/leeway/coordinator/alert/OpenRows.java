package io.leeway.coordinator.alert;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Query;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A copy of whom the open rows of every alert excuse, whether or not it is answered here. The
 * catalog closes them at any edit, and has them wait for nobody. If only the alert's waits have
 * changed, that is undone, since a dead server is as much at fault as before.
 */
final class OpenRows {
  private record OfAlert(Query query, Map<Labels, Excused> open) {}

  private final Map<String, OfAlert> byQuery = new HashMap<>();

  /** Takes a row as the catalog has it after a write. */
  void onWritten(String id, Page row, Catalog catalog) {
    StandingQuery query = catalog.queries().get(id);
    if (query == null || wasClosedByEdit(row)) {
      return;
    }
    Map<Labels, Excused> open =
        byQuery.computeIfAbsent(id, first -> new OfAlert(query.query(), new TreeMap<>())).open();
    if (row.phase() == Page.Phase.OPEN && !waitsForNobody(row)) {
      open.put(row.labels(), row.excused());
    } else {
      open.remove(row.labels());
    }
    if (open.isEmpty()) {
      byQuery.remove(id);
    }
  }

  /** The query has been put, restored or deleted. */
  void onQueryChanged(String id, Catalog catalog) {
    StandingQuery query = catalog.queries().get(id);
    byQuery.computeIfPresent(
        id,
        (same, known) ->
            query != null && known.query().differsOnlyInWaitsFrom(query.query()) ? known : null);
    catalog.pages().of(id).values().forEach(row -> onWritten(id, row, catalog));
  }

  void onReplaced(Catalog catalog) {
    byQuery.clear();
    catalog.queries().keySet().forEach(id -> onQueryChanged(id, catalog));
  }

  /**
   * Returns the rows to be written before an answer is held against the alert's. A row's wait
   * starts again, since it may have become longer.
   */
  List<Page> toRestore(String id, Catalog catalog) {
    OfAlert known = byQuery.get(id);
    if (known == null) {
      return List.of();
    }
    Page.Waited anew = new Page.Waited(0, 0, catalog.settings().timetable().beatUs());
    List<Page> restored = new ArrayList<>(0);
    for (Page row : catalog.pages().of(id).values()) {
      Excused before = wasClosedByEdit(row) ? known.open().get(row.labels()) : null;
      if (before != null) {
        restored.add(row.excusing(before).keptOpen(row.atUs(), anew));
      }
    }
    return restored;
  }

  private static boolean wasClosedByEdit(Page row) {
    return row.phase() == Page.Phase.CLOSING && waitsForNobody(row);
  }

  private static boolean waitsForNobody(Page row) {
    return row.excused().equals(Excused.EVERYBODY);
  }
}
