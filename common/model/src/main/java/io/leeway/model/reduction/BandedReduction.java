package io.leeway.model.reduction;

import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;

/** A reduction to which most members matter only by the side of it that they are on. */
public sealed interface BandedReduction extends SelectiveReduction permits Quantile, Count, TopK {
  /**
   * What filters must respect for results to be sharp enough without probes.
   *
   * @param lately where the result has been at the last few beats
   */
  ExclusionBand band(Interval lately, AllowedWidth allowance, Metric metric);
}
