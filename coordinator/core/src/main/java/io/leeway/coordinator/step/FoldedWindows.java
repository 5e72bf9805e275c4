package io.leeway.coordinator.step;

import io.leeway.coordinator.step.Window.Span;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Every window, folded for the instants that may now be answered. It never changes.
 *
 * @param withoutRoom the spare keys whose steps are not kept. They are lost, and not still to come
 */
public record FoldedWindows(
    Map<Window<?>, Map<Span, Folded<?>>> byWindow, Set<StepKey> withoutRoom) {
  public static final FoldedWindows NONE = new FoldedWindows(Map.of(), Set.of());

  public boolean hasRoomFor(Window<?> window) {
    return withoutRoom.isEmpty()
        || (!withoutRoom.contains(window.key())
            && window.partners().stream().noneMatch(withoutRoom::contains));
  }

  /** Returns the same object for as long as the window has the same steps. */
  @SuppressWarnings("unchecked") // Each value was made by its own window's folder.
  public <F> Folded<F> at(Window<F> window, long instantUs) {
    Span span = window.spanAt(instantUs);
    int steps = (int) (span.until() - span.from());
    if (!hasRoomFor(window)) {
      return new Folded<>(window.folder().fold(List.of()), 0, 0, steps, 0, 0);
    }
    Folded<?> folded = byWindow.getOrDefault(window, Map.of()).get(span);
    return folded != null
        ? (Folded<F>) folded
        : new Folded<>(window.folder().fold(List.of()), 0, 0, 0, steps, 0);
  }
}
