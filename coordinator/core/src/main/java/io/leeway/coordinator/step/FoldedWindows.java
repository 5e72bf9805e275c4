package io.leeway.coordinator.step;

import io.leeway.coordinator.step.Window.Span;
import java.util.List;
import java.util.Map;

/** Every window, folded for the instants that may now be answered. It never changes. */
public record FoldedWindows(Map<Window<?>, Map<Span, Folded<?>>> byWindow) {
  public static final FoldedWindows NONE = new FoldedWindows(Map.of());

  /** Returns the same object for as long as the window has the same steps. */
  @SuppressWarnings("unchecked") // Each value was made by its own window's folder.
  public <F> Folded<F> at(Window<F> window, long instantUs) {
    Span span = window.spanAt(instantUs);
    Folded<?> folded = byWindow.getOrDefault(window, Map.of()).get(span);
    return folded != null
        ? (Folded<F>) folded
        : new Folded<>(
            window.folder().fold(List.of()), 0, 0, 0, (int) (span.until() - span.from()), 0);
  }
}
