package io.leeway.coordinator.allocation;

/**
 * How many reports a beat a cell would save, for one more unit of its sum's width.
 *
 * <p>With slack x times its noise, a random walk escapes at a rate that falls by about 0.8 / (1 +
 * x²/2)^1.5 for each further unit of x. For large x that gives the cube-root rule of STAR (Jain et
 * al., VLDB 2007).
 *
 * <p>A cell that escapes is reported exactly, and adds no width at that beat. Overbooking gives
 * that width out again, so a cell is charged only for the slack that it is expected to use. A very
 * noisy cell therefore still gets some: it seldom saves a report, and as seldom costs any width.
 */
final class MarginalSavings {
  private static final double FIRST_STEP_SAVES = 0.8;

  /** The share of its slack that any cell is charged for, since overbooking keeps a margin. */
  private static final double RESERVED_SHARE = 0.05;

  private MarginalSavings() {}

  /** For a cell that has this slack and this noise. */
  static double at(double slack, double noise) {
    double x = slack / noise;
    double falloff = 1 + x * x / 2;
    double keptShare = Math.min(1, FIRST_STEP_SAVES * x / Math.sqrt(falloff));
    double keptSlope = FIRST_STEP_SAVES / (falloff * Math.sqrt(falloff));
    // The width that it uses is its slack times keptShare. This is the slope of that product.
    double usedSlope = keptShare + x * keptSlope;
    return keptSlope / noise / (RESERVED_SHARE + (1 - RESERVED_SHARE) * usedSlope);
  }
}
