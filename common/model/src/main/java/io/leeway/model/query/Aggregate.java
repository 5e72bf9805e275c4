package io.leeway.model.query;

import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.metric.Range;
import io.leeway.model.metric.Sides;
import java.util.Locale;

/** How a query combines its members' values. */
public enum Aggregate {
  SUM,
  AVG,
  MIN,
  MAX,
  QUANTILE,
  COUNT,
  TOPK,
  BOTTOMK;

  /** Whether it is zero when there are no members, rather than having no value. */
  public boolean isZeroWhenEmpty() {
    return this == SUM || this == COUNT;
  }

  /**
   * What its reduction's result over so many members means to the user.
   *
   * @param openSum the sides on which the result has no bound, if it is a sum
   */
  public Range rangeOf(Interval result, Sides openSum, Metric metric, int members) {
    return switch (this) {
      case COUNT -> new Range((double) result.lo(), (double) result.hi());
      case SUM -> openSum.open(metric.range(result));
      case AVG -> openSum.open(metric.range(result).dividedBy(members));
      case MIN, MAX, QUANTILE, TOPK, BOTTOMK -> metric.rangeOfOne(result);
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
