package io.leeway.coordinator.window;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.StepSources;
import io.leeway.catalog.state.Stretch;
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
  private final AlertSeries alertSeries;
  private long sweptAtUs;

  public Lookups(AlertSeries alertSeries) {
    this.alertSeries = alertSeries;
  }

  /** Returns all the steps of a query's window, by which its cost is judged. */
  public static Window<?> windowOf(StepSources.Span span) {
    return new Window<>(
        new StepKey(span.source(), span.stepUs()),
        span.lengthUs(),
        span.offsetUs(),
        new Fold.ForReaders(span.tolerance()),
        span.partners().stream().map(id -> new StepKey(id, span.stepUs())).toList(),
        Long.MIN_VALUE,
        Long.MAX_VALUE);
  }

  /** Returns the steps that must be kept folded for one stretch of a query's window. */
  public static Window<?> windowOf(StepSources.Span span, Stretch stretch) {
    return WindowSteps.partOf(span, stretch);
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
        values.add(Found.certain(alertSeries.of(alerts.tests(), catalog, instantUs, meter)));
      } else if (lookup instanceof Lookup.Window window) {
        Reading reading = readings.get(window);
        if (reading == null || !reading.tolerance.equals(query.tolerance())) {
          reading =
              new Reading(
                  window,
                  query.tolerance(),
                  query.expression().testsAbsenceOfLookup(values.size()));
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
    private final WindowSteps steps;
    private final @Nullable WindowSteps onAgents;
    private final @Nullable RestingWindow resting;
    private long readAtUs;
    private @Nullable Found value;

    Reading(Lookup.Window lookup, Tolerance tolerance, boolean isUnderAbsence) {
      this.lookup = lookup;
      this.resting = isUnderAbsence ? new RestingWindow(lookup) : null;
      this.tolerance = tolerance;
      this.steps = new WindowSteps(lookup, tolerance);
      this.onAgents =
          lookup.onAgents() == null ? null : new WindowSteps(lookup.onAgents(), tolerance);
    }

    Found at(long beatUs, Catalog catalog, FoldedWindows windows) {
      readAtUs = beatUs;
      boolean hasChanged = steps.moveTo(beatUs, catalog, windows);
      hasChanged |= onAgents != null && onAgents.moveTo(beatUs, catalog, windows);
      if (hasChanged || value == null) {
        value =
            WindowValue.of(
                lookup,
                tolerance,
                steps.folded(),
                steps.isEvenlySpaced(beatUs),
                onAgents == null ? null : onAgents.folded());
      }
      return resting == null ? value : resting.doubted(value, beatUs, catalog);
    }
  }
}
