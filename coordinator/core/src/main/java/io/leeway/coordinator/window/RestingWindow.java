package io.leeway.coordinator.window;

import io.leeway.catalog.state.Catalog;
import io.leeway.model.formula.Found;
import io.leeway.model.formula.Sample;
import io.leeway.model.formula.Truth;
import io.leeway.model.formula.Vector;
import io.leeway.model.profile.RestingHolders;
import io.leeway.model.profile.SoughtSeries;
import io.leeway.model.query.Lookup;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.AnswerTimes;
import java.util.Map;

/**
 * Keeps the absence of a window from firing while the servers that had its series last are in
 * maintenance, as a plain absence is kept from it.
 */
final class RestingWindow {
  private final Lookup.Window window;

  /** A server that comes back is in no step for a while. */
  private long excusedUntilUs = Long.MIN_VALUE;

  RestingWindow(Lookup.Window window) {
    this.window = window;
  }

  /** Returns the value, or one that may have any series if their absence is excused. */
  Found doubted(Found value, long beatUs, Catalog catalog) {
    if (value.overReported().presence() == Truth.TRUE) {
      return value;
    }
    Roster roster = catalog.rosters().latest();
    if (window.termsAtAnyDepth().anyMatch(term -> isHeldByTheResting(term, roster, catalog))) {
      excusedUntilUs = beatUs + window.offsetUs() + window.stepUs() + AnswerTimes.FIRST_REPORTS_US;
    }
    if (beatUs > excusedUntilUs) {
      return value;
    }
    Sample any = Sample.possible(null);
    Vector open = window.inner().hasLabels() ? new Vector(Map.of(), any) : Vector.of(any);
    return new Found(open, open, open, open, value.gaps());
  }

  private static boolean isHeldByTheResting(Term term, Roster roster, Catalog catalog) {
    return RestingHolders.of(term, SoughtSeries.of(term), roster, catalog.profiles())
        .includeTheLastSince(Long.MIN_VALUE);
  }
}
