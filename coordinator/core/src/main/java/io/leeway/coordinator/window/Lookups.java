package io.leeway.coordinator.window;

import java.util.stream.IntStream;
import io.leeway.catalog.state.Stretch;
import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.catalog.state.StepSources;
import io.leeway.coordinator.step.Folded;
import io.leeway.coordinator.step.FoldedWindows;
import io.leeway.coordinator.step.StepKey;
import io.leeway.coordinator.step.Window;
import io.leeway.model.formula.Found;
import io.leeway.model.query.Lookup;
import io.leeway.model.query.Query;
import io.leeway.model.query.Tolerance;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.time.StepTimes;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the values of queries' lookups for one thread. A window is worked out again only when it
 * has other steps.
 */
public final class Lookups {
  private final Map<Lookup.Window, Reading> readings = new IdentityHashMap<>();
  private long sweptAtUs;

  /** Returns all the steps of a query's window, by which its cost is judged. */
  public static Window<?> windowOf(StepSources.Span span) {
    return new Window<>(
        new StepKey(span.source(), span.stepUs()),
        span.lengthUs(),
        span.offsetUs(),
        new Fold.ForReaders(span.tolerance()));
  }

  /** Returns the steps that must be kept folded for one stretch of a query's window. */
  public static Window<?> windowOf(StepSources.Span span, Stretch stretch) {
    return partOf(span, stretch);
  }

  private static Window<Fold> partOf(StepSources.Span span, Stretch stretch) {
    return new Window<>(
        new StepKey(stretch.source(), stretch.stepUs()),
        span.lengthUs(),
        span.offsetUs(),
        new Fold.ForReaders(span.tolerance()),
        stretch.partners().stream().map(id -> new StepKey(id, stretch.stepUs())).toList(),
        stretch.fromUs(),
        stretch.untilUs());
  }

  /** Returns a value for each of a query's lookups. Between beats, windows are as at the last. */
  public List<Found> of(
      Query query, long instantUs, Catalog catalog, FoldedWindows windows, WorkMeter meter) {
    long beatUs = catalog.settings().timetable().beatAtOrBefore(instantUs);
    if (Math.abs(beatUs - sweptAtUs) > StepTimes.UNREAD_US) {
      readings
          .values()
          .removeIf(reading -> reading.readAtUs != beatUs && reading.readAtUs <= sweptAtUs);
      sweptAtUs = beatUs;
    }
    List<Found> values = new ArrayList<>();
    for (Lookup lookup : query.expression().lookups()) {
      if (lookup instanceof Lookup.Alerts alerts) {
        values.add(Found.certain(AlertSeries.of(alerts.tests(), catalog, instantUs, meter)));
      } else if (lookup instanceof Lookup.Window window) {
        Reading reading = readings.get(window);
        if (reading == null || !reading.tolerance.equals(query.tolerance())) {
          reading = new Reading(window, query.tolerance());
          readings.put(window, reading);
        }
        values.add(reading.at(beatUs, catalog, windows));
      }
    }
    return values;
  }

  /** One query's window, and its latest value. */
  private static final class Reading {
    private final Lookup.Window lookup;
    private final Tolerance tolerance;
    private final StepSources.Span span;
    private long readAtUs;

    /** The catalog's list when the parts were worked out, which stays until a hidden query changes. */
    private @Nullable List<StepSources.Span> spans;

    /** The window's stretches, oldest first, or none if it has no steps of its own. */
    private List<Window<Fold>> parts = List.of();

    private List<Folded<Fold>> runs = List.of();
    private @Nullable Found value;

    Reading(Lookup.Window lookup, Tolerance tolerance) {
      this.lookup = lookup;
      this.tolerance = tolerance;
      this.span = StepSources.spanOf(lookup, tolerance);
    }

    @SuppressWarnings("ReferenceEquality") // An equal object only has the value worked out again.
    Found at(long beatUs, Catalog catalog, FoldedWindows windows) {
      readAtUs = beatUs;
      if (catalog.stepSources().spans() != spans) {
        spans = catalog.stepSources().spans();
        parts = partsIn(catalog);
      }
      List<Folded<Fold>> latest = runsAt(beatUs, windows);
      if (value == null
          || latest.size() != runs.size()
          || IntStream.range(0, runs.size()).anyMatch(at -> !isSame(latest.get(at), runs.get(at)))) {
        runs = latest;
        value = WindowValue.of(lookup, tolerance, Folded.combine(new Fold.ForReaders(tolerance), runs), isEvenlySpaced(beatUs));
      }
      return value;
    }

    /** Another reader may have given the same name to another expression, whose steps these are. */
    private List<Window<Fold>> partsIn(Catalog catalog) {
      StandingQuery source = catalog.queryOrQuestion(span.source());
      return source != null && source.query().expression().toString().equals(lookup.inner().toString())
          ? Stretch.allOf(span, catalog::queryOrQuestion).stream().map(it -> partOf(span, it)).toList()
          : List.of();
    }

    /** The time that no part covers is early. */
    private List<Folded<Fold>> runsAt(long beatUs, FoldedWindows windows) {
      if (parts.isEmpty()) {
        return List.of(new Folded<>(Fold.EMPTY, 0, 0, 0, stepsBetween(beatUs, Long.MIN_VALUE, Long.MAX_VALUE), 0));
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

    private boolean isEvenlySpaced(long beatUs) {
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
}
