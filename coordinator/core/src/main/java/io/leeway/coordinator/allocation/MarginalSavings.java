package io.leeway.coordinator.allocation;

import java.util.Arrays;

/**
 * How many reports a beat one more tick of slack would save a unit.
 *
 * <p>With slack x times its noise, a random walk escapes at a rate that falls by about 0.8 / (1 +
 * x²/2)^1.5 for each further unit of x. For large x that gives the cube-root rule of STAR (Jain et
 * al., VLDB 2007). For small x it flattens, so a unit that is noisy enough is not worth any slack.
 */
final class MarginalSavings {
  private static final double FIRST_TICK_SAVES = 0.8;

  /**
   * An escape costs one report, but a large group's also moves the centres of the groups that it
   * overlaps. So it counts as the group's size to this power (journal/group-reports.md).
   */
  private static final double SIZE_EXPONENT = 0.4;

  private final double noise;
  private final double cost;

  /** From each member's variance of a move from one beat to the next, all more than zero. */
  MarginalSavings(double[] variances) {
    this.noise = Math.sqrt(Arrays.stream(variances).sum());
    this.cost = Math.pow(variances.length, SIZE_EXPONENT);
  }

  /** The deviation of the whole unit's move, in ticks. */
  double noise() {
    return noise;
  }

  double atMargin(double slack) {
    double x = slack / noise;
    double falloff = 1 + x * x / 2;
    return cost * FIRST_TICK_SAVES / (noise * falloff * Math.sqrt(falloff));
  }
}
