package io.leeway.model.query;

import io.leeway.model.metric.Range;

/**
 * How wide each sum of a ratio may be for the ratio to meet its bound. To first order, the width of
 * n / d is that of n over d, plus that of d times n over d².
 *
 * @param relative whether they grow and shrink with the sums
 */
public record RatioWidths(double numerator, double denominator, boolean relative) {
  /** Each sum's part of the width. The rest is for what the first-order rule leaves out. */
  private static final double SHARE = 0.45;

  /** Of the denominator's size. Any wider, and the first-order rule would not hold. */
  private static final double WIDEST_DENOMINATOR = 0.2;

  /** From the sums' sizes. If those give no ratio, only exact sums will do. */
  public static RatioWidths of(Bound bound, double numerator, double denominator) {
    double ratio = numerator / denominator;
    if (!Double.isFinite(ratio)) {
      return new RatioWidths(0, 0, false);
    }
    Range range = new Range(ratio, ratio);
    boolean relative = bound.isRelativeAt(range);
    // A relative bound is a share of the interval's nearer end, not of its middle.
    double part = SHARE * bound.allowedWidth(range) / (relative ? 1 + bound.relative() : 1);
    double share = ratio == 0 ? WIDEST_DENOMINATOR : Math.min(part / ratio, WIDEST_DENOMINATOR);
    return new RatioWidths(part * denominator, share * denominator, relative);
  }
}
