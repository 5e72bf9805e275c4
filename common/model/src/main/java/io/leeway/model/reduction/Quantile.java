package io.leeway.model.reduction;

import io.leeway.model.keyed.Combination;
import java.math.BigDecimal;

/** Takes the value of nearest rank: the ceil(q n)-th smallest, and at least the first. */
public record Quantile(BigDecimal q) implements Reduction {
  public Quantile {
    q = q.stripTrailingZeros();
  }

  @Override
  public Combination combination() {
    return Combination.DISTRIBUTION;
  }

  @Override
  public String spell(String series) {
    return "quantile(" + q.toPlainString() + ", " + series + ")";
  }
}
