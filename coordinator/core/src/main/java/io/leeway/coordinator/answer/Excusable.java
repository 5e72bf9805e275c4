package io.leeway.coordinator.answer;

import io.leeway.catalog.state.Excused;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The servers that one answer lets its pages excuse. Thousands of pages share a few lists, so what
 * the answer leaves of each list is worked out once. Any thread may ask.
 */
public final class Excusable {
  public static final Excusable NOBODY = new Excusable(Set.of());

  private final Set<String> ids;
  private final Map<Excused, Excused> kept = new ConcurrentHashMap<>();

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
        : kept.computeIfAbsent(list, first -> list.among(ids));
  }
}
