package io.leeway.model.query;

import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.metric.Sides;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.number.Range;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How a query combines its members' values. */
public enum Aggregate {
  SUM,
  AVG,
  MIN,
  MAX,
  QUANTILE,
  COUNT,
  TOPK,
  BOTTOMK,
  GROUP,
  STDDEV,
  STDVAR;

  /** Null if none has this name, in any case. */
  static @Nullable Aggregate named(String name) {
    return Arrays.stream(values())
        .filter(aggregate -> aggregate.name().equalsIgnoreCase(name))
        .findAny()
        .orElse(null);
  }

  public boolean isRanking() {
    return this == TOPK || this == BOTTOMK;
  }

  /** The same aggregate among one server's series. There is none of a quantile or a ranking. */
  Aggregation.Function onServer() {
    return Aggregation.Function.valueOf(name());
  }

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
      case GROUP, STDDEV, STDVAR -> throw new IllegalStateException(this + " is not of a gauge");
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
