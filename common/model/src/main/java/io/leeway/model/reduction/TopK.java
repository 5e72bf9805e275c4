package io.leeway.model.reduction;

import io.leeway.model.keyed.Combination;

/**
 * Names the k values that are furthest in one direction.
 *
 * @param direction 1 for the highest, or -1 for the lowest
 */
public record TopK(int k, int direction) implements Reduction {
  public static final int MAX_K = 100;

  @Override
  public Combination combination() {
    return direction > 0 ? Combination.HIGHEST : Combination.LOWEST;
  }

  @Override
  public String spell(String series) {
    return (direction > 0 ? "topk(" : "bottomk(") + k + ", " + series + ")";
  }
}
