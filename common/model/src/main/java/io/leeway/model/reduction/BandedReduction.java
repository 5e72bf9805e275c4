package io.leeway.model.reduction;

import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;

/**
 * A reduction for which it is enough to know, of most members, whether they are above or below the
 * result.
 */
public sealed interface BandedReduction extends SelectiveReduction permits Quantile, Count, TopK {
  @Override
  default Kind kind() {
    return Kind.BANDED;
  }

  /**
   * What filters must respect for results to be sharp enough without probes.
   *
   * @param recent where the result has been at the last few beats
   */
  ExclusionBand band(Interval recent, AllowedWidth allowance, Metric metric);
}
