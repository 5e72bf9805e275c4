package io.leeway.model.reduction;

import io.leeway.model.keyed.Combination;

/**
 * Takes the value that is furthest in one direction.
 *
 * @param direction 1 for a max, or -1 for a min
 */
public record Extreme(int direction) implements Reduction {
  @Override
  public Combination combination() {
    return direction > 0 ? Combination.MAX : Combination.MIN;
  }

  @Override
  public String spell(String series) {
    return (direction > 0 ? "max(" : "min(") + series + ")";
  }
}
