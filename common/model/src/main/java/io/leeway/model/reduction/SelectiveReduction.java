package io.leeway.model.reduction;

import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import java.util.function.Predicate;

/** A reduction that few members decide at any instant. In a sum, by contrast, all have a share. */
public sealed interface SelectiveReduction extends Reduction permits Extreme, BandedReduction {
  /** Tells which members' intervals can be keeping a result wider than is allowed. */
  Predicate<Interval> blurring(Interval result, double allowed, Metric metric);
}
