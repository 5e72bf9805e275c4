package io.leeway.model.reduction;

import io.leeway.model.keyed.Combination;

/** Adds the members' histograms, as the cells that one quantile of their observations needs. */
public record HistogramSum(double q) implements Reduction {
  @Override
  public Combination combination() {
    return Combination.SUM;
  }

  @Override
  public String spell(String series) {
    return "histogram_quantile(" + q + ", " + series + ")";
  }
}
