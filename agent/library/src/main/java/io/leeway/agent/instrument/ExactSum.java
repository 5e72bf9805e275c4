package io.leeway.agent.instrument;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.protocol.number.Range;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * A running sum that loses nothing, however far apart its terms are in size. A plain double would
 * stop counting after one wild term. The sum is kept as a few doubles that do not overlap, as
 * Shewchuk (1997) describes, and is rounded only when it is read. It is for one thread at a time.
 */
public final class ExactSum {
  /** The doubles that add up to the sum, smallest first. */
  private double[] parts = new double[2];

  private int size = 1;

  public static double of(Iterable<Double> terms) {
    ExactSum sum = new ExactSum();
    terms.forEach(sum::add);
    return sum.value();
  }

  /** Adds a term. After an infinity, a NaN or an overflow, the sum is NaN for good. */
  public void add(double term) {
    // Room is made first, so that running out of memory cannot leave the sum half changed.
    if (size == parts.length) {
      parts = Arrays.copyOf(parts, size + 1);
    }
    double carried = term;
    int kept = 0;
    for (int i = 0; i < size; i++) {
      double sum = carried + parts[i];
      double ofPart = sum - carried;
      double lost = (carried - (sum - ofPart)) + (parts[i] - ofPart);
      if (lost != 0) {
        parts[kept++] = lost;
      }
      carried = sum;
    }
    if (!Double.isFinite(carried)) {
      kept = 0;
      carried = Double.NaN;
    }
    parts[kept] = carried;
    size = kept + 1;
  }

  /** Adds the sum to a scrape as a total, with what rounding takes from it. */
  public void addTo(Scrape.Builder scrape, String metric, Labels labels) {
    if (scrape.accepts(metric)) {
      scrape.addTotal(metric, labels, value(), residual());
    }
  }

  /**
   * Returns a range that holds the sum less its {@link #value}. It is zero only if that is exact.
   */
  public Range residual() {
    if (size == 1) {
      return Range.exactly(0);
    }
    ExactSum rest = new ExactSum();
    rest.parts = parts.clone();
    rest.size = size;
    rest.add(-value());
    double nearest = rest.value();
    rest.add(-nearest);
    return rest.value() == 0
        ? Range.exactly(nearest)
        : new Range(Math.nextDown(nearest), Math.nextUp(nearest));
  }

  /** Returns the double that is nearest to the sum. */
  public double value() {
    if (size <= 2) {
      return size == 1 ? parts[0] : parts[0] + parts[1];
    }
    return Arrays.stream(parts, 0, size)
        .mapToObj(BigDecimal::new)
        .reduce(BigDecimal.ZERO, BigDecimal::add)
        .doubleValue();
  }
}
