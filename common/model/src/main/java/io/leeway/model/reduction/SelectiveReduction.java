package io.leeway.model.reduction;

import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import java.util.function.Predicate;

/** A reduction whose result depends on only a few members at any instant, unlike a sum. */
public sealed interface SelectiveReduction extends Reduction permits Extreme, BandedReduction {
  /** Tells which members' intervals can be keeping a result wider than is allowed. */
  Predicate<Interval> worthProbing(Interval result, double allowed, Metric metric);
}
