package io.leeway.coordinator.answer;

import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Remembered;
import java.util.Set;

/**
 * The servers that one answer lets its pages excuse. Thousands of pages share a few lists, so what
 * the answer leaves of each list is worked out once. Any thread may ask.
 */
public final class Excusable {
  /** The catalog has room for so many lists only if they are short. */
  static final int MAX_LISTS = 500;

  public static final Excusable NOBODY = new Excusable(Set.of());

  private final Set<String> ids;
  private final Remembered<Excused, Excused> kept = new Remembered<>(MAX_LISTS);

  Excusable(Set<String> ids) {
    this.ids = ids;
  }

  public Set<String> ids() {
    return ids;
  }

  /** Returns those of them that a list excuses. */
  public Excused among(Excused list) {
    return ids.isEmpty() || list.equals(Excused.NOBODY)
        ? Excused.NOBODY
        : kept.get(list, first -> list.among(ids));
  }
}
