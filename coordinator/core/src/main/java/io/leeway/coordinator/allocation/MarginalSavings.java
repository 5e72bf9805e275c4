package io.leeway.coordinator.allocation;

import java.util.Arrays;

/**
 * How many reports a beat one more tick of slack would save a unit.
 *
 * <p>With slack x times its noise, a random walk escapes at a rate that falls by about 0.8 / (1 +
 * x²/2)^1.5 for each further unit of x. For large x that gives the cube-root rule of STAR (Jain et
 * al., VLDB 2007). For small x it flattens, so a source that is noisy enough is not worth any
 * slack.
 *
 * <p>A pool is not one walk but a ladder of them. Its relay passes on the noisiest members first,
 * so the k-th quietest is passed on when it and those below it, together, have used up the slack. A
 * little slack is thus worth much to a pool with a quiet member, however noisy the others are.
 */
final class MarginalSavings {
  private static final double FIRST_TICK_SAVES = 0.8;

  /** Members of a larger pool share rungs. */
  private static final int MAX_RUNGS = 6;

  private final double[] noises;
  private final int[] members;

  /** From each member's variance of a move from one beat to the next, all more than zero. */
  MarginalSavings(double[] variances) {
    double[] quietestFirst = variances.clone();
    Arrays.sort(quietestFirst);
    int rungs = Math.min(variances.length, MAX_RUNGS);
    noises = new double[rungs];
    members = new int[rungs];
    double variance = 0;
    for (int member = 0; member < quietestFirst.length; member++) {
      int rung = member * rungs / quietestFirst.length;
      variance += quietestFirst[member];
      noises[rung] = Math.sqrt(variance);
      members[rung]++;
    }
  }

  /** The deviation of the whole unit's move, in ticks. */
  double noise() {
    return noises[noises.length - 1];
  }

  double atMargin(double slack) {
    double saved = 0;
    for (int rung = 0; rung < noises.length; rung++) {
      double x = slack / noises[rung];
      double falloff = 1 + x * x / 2;
      saved += members[rung] * FIRST_TICK_SAVES / (noises[rung] * falloff * Math.sqrt(falloff));
    }
    return saved;
  }
}
