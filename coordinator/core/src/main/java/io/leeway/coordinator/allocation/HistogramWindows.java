package io.leeway.coordinator.allocation;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.model.formula.HistogramCells;
import io.leeway.model.keyed.Listing;
import io.leeway.protocol.number.Range;
import java.util.Set;

/** Chooses the buckets of a histogram that have cells: those in a window around its quantile. */
final class HistogramWindows {
  /** A new window reaches this factor beyond the quantile on each side. */
  private static final double REACH = Double.parseDouble(System.getProperty("reach", "1.5"));

  /** A new window makes every group report, so one is kept while it has this part of that reach. */
  private static final double LEAST_REACH = Math.sqrt(REACH);

  private HistogramWindows() {}

  static Listing listingOf(LiveTerm term, double q, TermResult latest) {
    Range quantiles = HistogramCells.hullOfQuantiles(latest.overReported(), term.term().keys(), q);
    if (quantiles == null || quantiles.isOpen()) {
      return Listing.ALL;
    }
    Listing held = term.statistics().listing();
    return held != null
            && held.window().contains(widened(quantiles, LEAST_REACH))
            && widened(quantiles, REACH * REACH).contains(held.window())
        ? held
        : Listing.of(Integer.MAX_VALUE, Set.of(), widened(quantiles, REACH));
  }

  private static Range widened(Range range, double factor) {
    return range.times(new Range(1 / factor, factor));
  }
}
