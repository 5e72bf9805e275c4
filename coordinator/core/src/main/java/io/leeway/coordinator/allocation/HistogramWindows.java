package io.leeway.coordinator.allocation;

import io.leeway.model.keyed.Listing;
import io.leeway.protocol.number.Range;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses the buckets of a histogram that have cells: those in a window around its quantile. */
final class HistogramWindows {
  /** A new window reaches this factor beyond the needed range on each side. */
  private static final double MARGIN = Double.parseDouble(System.getProperty("reach", "1.1"));

  /** A new window makes every group report, so one is kept until it reaches this factor too far. */
  private static final double LARGEST_MARGIN = 2;

  private HistogramWindows() {}

  /** Takes the range in which filters may leave the quantiles, and the listing that is in force. */
  static Listing around(Range needed, @Nullable Listing held) {
    if (needed.isOpen()) {
      return Listing.ALL;
    }
    boolean serves =
        held != null
            && held.window().contains(needed)
            && widened(needed, LARGEST_MARGIN).contains(held.window());
    return held != null && serves
        ? held
        : Listing.of(Integer.MAX_VALUE, Set.of(), widened(needed, MARGIN));
  }

  private static Range widened(Range range, double factor) {
    return range.times(new Range(1 / factor, factor));
  }
}
