package io.leeway.coordinator.terms;

import java.util.Arrays;

/**
 * How much more than a sum's allowed width can be given out as slack. A group that is reported at a
 * beat is exact then, and uses none of its slack. Over many zones the share that is used varies
 * little, so the rest can be given out again. When that goes wrong, a probe mends the answer.
 */
final class Overbooking {
  private static final int BEATS_KEPT = 8;

  /** The room that is left above the most that was lately used, in deviations of that share. */
  private static final double DEVIATIONS = 1.2;

  /** Wider slack is left less often, so the share that is used rises with the factor. */
  private static final double LARGEST_STEP = 1.25;

  private static final double LARGEST_FACTOR = 3;

  private static final double[] NO_USES = {};

  /** A ring of the latest shares, which is made for the first. */
  private double[] uses = NO_USES;

  private long beats;
  private double factor = 1;

  /** Takes in the share of the slack given out that one beat's answer used. */
  void observe(double use) {
    uses = uses.length == 0 ? new double[BEATS_KEPT] : uses;
    uses[(int) (beats++ % BEATS_KEPT)] = Math.min(1, use);
  }

  /** For the next plan of a sum over so many zones; at least 1. */
  double nextFactor(int zones) {
    if (beats < BEATS_KEPT / 2) {
      return factor;
    }
    double use = Math.max(1 / LARGEST_FACTOR, Arrays.stream(uses).max().orElseThrow());
    // Even if recent beats were alike, each zone's group is either reported or not.
    double deviation = Math.sqrt(use * (1 - use) / zones);
    factor = Math.max(1, Math.min(LARGEST_STEP * factor, 1 / (use + DEVIATIONS * deviation)));
    return factor;
  }
}
