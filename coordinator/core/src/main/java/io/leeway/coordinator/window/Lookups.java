package io.leeway.coordinator.window;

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
import io.leeway.model.query.StepSource;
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

  /** Returns the span of steps that a query's window needs to be kept folded. */
  public static Window<?> windowOf(StepSources.Span span) {
    return windowOf(
        span.source(), span.stepUs(), span.lengthUs(), span.offsetUs(), span.tolerance());
  }

  private static Window<Fold> windowOf(
      String source, long stepUs, long lengthUs, long offsetUs, Tolerance tolerance) {
    return new Window<>(
        new StepKey(source, stepUs), lengthUs, offsetUs, new Fold.ForReaders(tolerance));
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
    private final Window<Fold> window;
    private long readAtUs;
    private @Nullable StandingQuery source;
    private boolean isSourceOwn;
    private @Nullable Folded<Fold> folded;
    private @Nullable Found value;

    Reading(Lookup.Window lookup, Tolerance tolerance) {
      this.lookup = lookup;
      this.tolerance = tolerance;
      this.window =
          windowOf(
              StepSource.of(lookup, tolerance).id(),
              lookup.stepUs(),
              lookup.lengthUs(),
              lookup.offsetUs(),
              tolerance);
    }

    @SuppressWarnings("ReferenceEquality") // An equal object only has the value worked out again.
    Found at(long beatUs, Catalog catalog, FoldedWindows windows) {
      readAtUs = beatUs;
      StandingQuery present = catalog.queryOrQuestion(window.key().name());
      if (present != source) {
        source = present;
        isSourceOwn =
            present != null
                && present.query().expression().toString().equals(lookup.inner().toString());
      }
      // Another reader may have given the same name to another expression, whose steps these are.
      Folded<Fold> latest = (isSourceOwn ? windows : FoldedWindows.NONE).at(window, beatUs);
      if (latest != folded || value == null) {
        folded = latest;
        value = WindowValue.of(lookup, tolerance, latest);
      }
      return value;
    }
  }
}
