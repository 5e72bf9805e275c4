package io.leeway.model.formula;

import java.util.Map;

/**
 * What a coordinator has found at one instant for a {@link Formula.Given}.
 *
 * @param overAll holds the truth
 * @param overReported is over the usable steps, in each group that has at least half of them
 * @param overTolerated is that only in the groups whose other steps the query tolerates. Any other
 *     group is in both as it is over all
 * @param overLastHeard is as {@code overTolerated}, but also allows for the missing servers to be
 *     as they last reported
 */
public record Found(
    Vector overAll,
    Vector overReported,
    Vector overTolerated,
    Vector overLastHeard,
    WindowGaps gaps) {
  static final Vector ANYTHING = new Vector(Map.of(), Sample.possible(null));

  public static Found certain(Vector groups) {
    return new Found(groups, groups, groups, groups, WindowGaps.NONE);
  }
}
