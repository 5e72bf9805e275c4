package io.leeway.catalog.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The callers that wait, for a limited time, until the log has brought something about. */
final class CatalogWaits {
  private record Wait(Predicate<Catalog> condition, long deadlineUs, Consumer<Boolean> done) {}

  private List<Wait> waits = new ArrayList<>();

  void add(Predicate<Catalog> condition, long deadlineUs, Consumer<Boolean> done) {
    waits.add(new Wait(condition, deadlineUs, done));
  }

  /** Ends each wait that is met or overdue, and returns the next deadline. */
  long poll(Catalog catalog, long nowUs) {
    if (waits.isEmpty()) {
      return Long.MAX_VALUE;
    }
    List<Wait> checked = waits;
    waits = new ArrayList<>();
    for (Wait wait : checked) {
      boolean met = wait.condition().test(catalog);
      if (met || wait.deadlineUs() <= nowUs) {
        wait.done().accept(met);
      } else {
        waits.add(wait);
      }
    }
    return waits.stream().mapToLong(Wait::deadlineUs).min().orElse(Long.MAX_VALUE);
  }
}
