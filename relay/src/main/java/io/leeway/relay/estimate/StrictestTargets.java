package io.leeway.relay.estimate;

import io.leeway.link.evidence.Target;
import java.util.Arrays;

/**
 * For each position, the strictest that its groups of one kind ask. It is infinite if it has none.
 */
final class StrictestTargets {
  /** A member matters to a max once it is this share of the bound above the group's level. */
  private static final double THRESHOLD = 1.5;

  private final float[] bound;
  private final float[] noticeBound;
  private final float[] threshold;

  StrictestTargets(int positions) {
    bound = new float[positions];
    Arrays.fill(bound, Float.POSITIVE_INFINITY);
    noticeBound = bound.clone();
    threshold = bound.clone();
  }

  void add(Target target, int[] positions) {
    float ofGroup = (float) (target.level() + THRESHOLD * target.noticeBound());
    for (int position : positions) {
      bound[position] = Math.min(bound[position], target.bound());
      noticeBound[position] = Math.min(noticeBound[position], target.noticeBound());
      threshold[position] = Math.min(threshold[position], ofGroup);
    }
  }

  double bound(int position) {
    return bound[position];
  }

  double noticeBound(int position) {
    return noticeBound[position];
  }

  float threshold(int position) {
    return threshold[position];
  }
}
