package io.leeway.model.reduction;

import io.leeway.model.keyed.Combination;

/** Adds the members' values. */
record Sum() implements Reduction {
  @Override
  public Combination combination() {
    return Combination.SUM;
  }

  @Override
  public String spell(String series) {
    return "sum(" + series + ")";
  }
}
