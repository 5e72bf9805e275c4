package io.leeway.coordinator.window;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.catalog.state.StepSources;
import io.leeway.catalog.state.Stretch;
import io.leeway.coordinator.step.Folded;
import io.leeway.coordinator.step.FoldedWindows;
import io.leeway.coordinator.step.StepKey;
import io.leeway.coordinator.step.Window;
import io.leeway.model.query.Lookup;
import io.leeway.model.query.StepSource;
import io.leeway.model.query.Tolerance;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the steps of one query's window, which may be those of several hidden queries in turn. */
final class WindowSteps {
  private final Lookup.Window lookup;
  private final StepSources.Span span;
  private final List<WindowSteps> partners = new ArrayList<>(0);

  /** The catalog's list when the parts were found, which stays until a hidden query changes. */
  private @Nullable List<StepSources.Span> spans;

  /** The window's stretches, oldest first, or none if it has no steps of its own. */
  private List<Window<Fold>> parts = List.of();

  private List<Folded<Fold>> runs = List.of();

  WindowSteps(Lookup.Window lookup, Tolerance tolerance) {
    this(lookup, StepSources.spanOf(lookup, tolerance));
    for (Lookup.Window partner : lookup.partners()) {
      partners.add(new WindowSteps(partner, span.seenFrom(StepSource.of(partner, tolerance).id())));
    }
  }

  private WindowSteps(Lookup.Window lookup, StepSources.Span span) {
    this.lookup = lookup;
    this.span = span;
  }

  static Window<Fold> partOf(StepSources.Span span, Stretch stretch) {
    return new Window<>(
        new StepKey(stretch.source(), stretch.stepUs()),
        span.lengthUs(),
        span.offsetUs(),
        new Fold.ForReaders(span.tolerance()),
        stretch.partners().stream().map(id -> new StepKey(id, stretch.stepUs())).toList(),
        stretch.fromUs(),
        stretch.untilUs());
  }

  /** Returns whether it has other steps at this beat than at the last that it was moved to. */
  @SuppressWarnings("ReferenceEquality") // An equal list only has the parts found again.
  boolean moveTo(long beatUs, Catalog catalog, FoldedWindows windows) {
    if (catalog.stepSources().spans() != spans) {
      spans = catalog.stepSources().spans();
      parts = partsIn(catalog);
    }
    List<Folded<Fold>> before = runs;
    runs = runsAt(beatUs, windows);
    boolean hasChanged = false;
    for (WindowSteps partner : partners) {
      hasChanged |= partner.moveTo(beatUs, catalog, windows);
    }
    return hasChanged
        || before.size() != runs.size()
        || IntStream.range(0, runs.size()).anyMatch(at -> !isSame(before.get(at), runs.get(at)));
  }

  Folded<Fold> folded() {
    Folded<Fold> all = Folded.combine(new Fold.ForReaders(span.tolerance()), runs);
    for (WindowSteps partner : partners) {
      all = all.withValue(all.value().beside(partner.folded().value()));
    }
    return all;
  }

  /** Another reader may have given the same name to another expression, whose steps these are. */
  private List<Window<Fold>> partsIn(Catalog catalog) {
    StandingQuery source = catalog.queryOrQuestion(span.source());
    return source != null
            && source.query().expression().toString().equals(lookup.inner().toString())
        ? Stretch.allOf(span, catalog::queryOrQuestion).stream()
            .map(it -> partOf(span, it))
            .toList()
        : List.of();
  }

  /** The time that no part covers is early. */
  private List<Folded<Fold>> runsAt(long beatUs, FoldedWindows windows) {
    if (parts.isEmpty()) {
      return List.of(
          new Folded<>(
              Fold.EMPTY, 0, 0, 0, stepsBetween(beatUs, Long.MIN_VALUE, Long.MAX_VALUE), 0));
    }
    List<Folded<Fold>> all = new ArrayList<>(parts.size());
    long coveredUntilUs = Long.MIN_VALUE;
    for (Window<Fold> part : parts) {
      int early = stepsBetween(beatUs, coveredUntilUs, part.fromUs());
      if (early > 0) {
        all.add(new Folded<>(Fold.EMPTY, 0, 0, 0, 0, early));
      }
      Window.Span steps = part.spanAt(beatUs);
      if (steps.from() < steps.until()) {
        all.add(windows.at(part, beatUs));
      }
      coveredUntilUs = part.untilUs();
    }
    return all;
  }

  boolean isEvenlySpaced(long beatUs) {
    long startUs = beatUs - span.offsetUs() - span.lengthUs();
    return parts.stream()
        .allMatch(part -> part.key().stepUs() == span.stepUs() || part.untilUs() <= startUs);
  }

  /** Returns how many of the window's steps, as they are spaced now, are between two times. */
  private int stepsBetween(long beatUs, long fromUs, long untilUs) {
    long endUs = beatUs - span.offsetUs();
    long startUs = Math.max(fromUs, endUs - span.lengthUs());
    if (startUs >= Math.min(endUs, untilUs)) {
      return 0;
    }
    StepKey key = new StepKey(span.source(), span.stepUs());
    return (int) (key.firstFrom(Math.min(endUs, untilUs)) - key.firstFrom(startUs));
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the groups would cost as much as it saves.
  private static boolean isSame(Folded<Fold> one, Folded<Fold> other) {
    return one == other || (one.value() == other.value() && one.equals(other));
  }
}
