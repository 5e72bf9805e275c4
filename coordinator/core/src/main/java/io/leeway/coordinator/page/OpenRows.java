package io.leeway.coordinator.page;

import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Page;
import io.leeway.model.formula.Labels;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * An alert's open rows, as they were last seen. The catalog closes them at any edit, and has them
 * wait for nobody. If only the alert's waits have changed, that is undone, since a dead server is
 * as much at fault as before.
 */
final class OpenRows {
  private List<Page> open = List.of();

  /**
   * Takes the current rows, and returns those to be written before an answer is held against them.
   * A row's wait starts again, since it may have become longer.
   */
  List<Page> restore(Map<Labels, Page> rows, long beatUs) {
    List<Page> restored = new ArrayList<>(0);
    for (Page before : open) {
      Page row = rows.get(before.labels());
      if (row != null && row.phase() == Page.Phase.CLOSING && waitsForNobody(row)) {
        restored.add(
            row.excusing(before.excused()).keptOpen(row.atUs(), new Page.Waited(0, 0, beatUs)));
      }
    }
    if (restored.isEmpty()) {
      open =
          rows.values().stream()
              .filter(row -> row.phase() == Page.Phase.OPEN && !waitsForNobody(row))
              .toList();
    }
    return restored;
  }

  private static boolean waitsForNobody(Page row) {
    return row.excused().equals(Excused.EVERYBODY);
  }
}
