package io.leeway.coordinator.allocation;

/**
 * How many reports a beat a subject would save, for one more unit of its sum's width.
 *
 * <p>With slack x times its noise, a random walk escapes once in about 1 + 0.8 x + x² beats. For
 * large x that gives the cube-root rule of STAR (Jain et al., VLDB 2007).
 *
 * <p>A group that is reported adds no width at that beat. Overbooking gives that width out again,
 * so a subject is charged only for the slack that it is expected to use. A very noisy one therefore
 * still gets some: it seldom saves a report, and as seldom costs any width.
 *
 * <p>A group is silent only if all its subjects are, and then uses the slack of them all. So slack
 * is worth less in a group whose other subjects are restless too.
 */
final class MarginalSavings {
  private static final double FIRST_STEP_SAVES = 0.8;

  /** The share of its slack that any subject is charged for, since overbooking keeps a margin. */
  private static final double RESERVED_SHARE = 0.05;

  private MarginalSavings() {}

  /**
   * Returns by what share a subject's chance of staying silent rises with its slack: 1 if it nearly
   * always escapes, and 0 if it never does.
   */
  static double restlessness(double slack, double noise) {
    double x = slack / noise;
    return (FIRST_STEP_SAVES + 2 * x) / ((FIRST_STEP_SAVES + x) * (1 + silentBeats(x)));
  }

  /** Takes the restlessness of the rest of the subject's group, added up, as its crowding. */
  static double at(double slack, double noise, double crowding) {
    double silent = silentBeats(slack / noise);
    double kept = silent / ((1 + silent) * (1 + crowding));
    double own = restlessness(slack, noise);
    double used = kept * (1 + own + crowding);
    return kept * own / (slack * (RESERVED_SHARE + (1 - RESERVED_SHARE) * used));
  }

  private static double silentBeats(double x) {
    return x * (FIRST_STEP_SAVES + x);
  }
}
