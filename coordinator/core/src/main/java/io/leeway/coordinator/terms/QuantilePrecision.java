package io.leeway.coordinator.terms;

import io.leeway.model.keyed.Distribution;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.KeyedValueCodec;
import io.leeway.protocol.number.Range;
import java.util.function.ToDoubleFunction;

/**
 * Chooses how fine the cells of a quantile of series are, from the last result and its bound. A
 * wrong choice widens an answer and cannot make it wrong.
 */
final class QuantilePrecision {
  /** A value may reach into two cells, and may double by the next beat. */
  private static final int SPARE_BITS = 2;

  /** In fine cells each value may have one to itself, and a summary holds only so many. */
  private static final int MOST_VALUES = 2_000;

  private int bits = Distribution.COARSEST_BITS;
  private long beatUs = Long.MIN_VALUE;

  Listing listing() {
    return Listing.ALL.withBits(bits);
  }

  /** Takes the choice of a coordinator that sees the results. */
  void adopt(Listing chosen) {
    bits = chosen.bits();
  }

  /**
   * Takes the result over the members that reported. Only the first of a beat counts.
   *
   * @return whether to tell the listing to coordinators that do not see the results
   */
  boolean observe(long atUs, KeyedSummary result, ToDoubleFunction<Range> allowedWidth) {
    if (atUs <= beatUs || result.listed().isEmpty()) {
      return false;
    }
    beatUs = atUs;
    boolean wasFine = isFine();
    KeyedValue quantile = result.listed().get(0);
    Range range = new Range(quantile.lo(), quantile.hi());
    if (range.isOpen() || quantile.possibly() > MOST_VALUES) {
      bits = Distribution.COARSEST_BITS;
    } else {
      // It falls slowly, since a value that has been large may soon be so again.
      bits = Math.max(bits - 1, bitsNeeded(range, allowedWidth.applyAsDouble(range)));
    }
    return wasFine || isFine();
  }

  private boolean isFine() {
    return bits > Distribution.COARSEST_BITS;
  }

  private static int bitsNeeded(Range value, double allowedWidth) {
    double magnitude = Math.max(-value.lo(), value.hi());
    int needed = Math.getExponent(magnitude) - Math.getExponent(allowedWidth) + SPARE_BITS;
    return Math.max(Distribution.COARSEST_BITS, Math.min(KeyedValueCodec.FINEST_BITS, needed));
  }
}
