package io.leeway.core.query;

import io.leeway.core.metric.Interval;
import io.leeway.core.metric.Metric;
import io.leeway.core.metric.Range;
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

  /** What its reduction's result over so many members means to the user. */
  public Range rangeOf(Interval result, Metric metric, int members) {
    return switch (this) {
      case COUNT -> new Range((double) result.lo(), (double) result.hi());
      case AVG -> metric.range(result).dividedBy(members);
      case SUM, MIN, MAX, QUANTILE, TOPK, BOTTOMK -> metric.range(result);
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
