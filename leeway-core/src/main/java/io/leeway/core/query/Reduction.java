package io.leeway.core.query;

import io.leeway.core.metric.Interval;

/** How intervals combine. Each is associative, so coordinators can each reduce their own part. */
public enum Reduction {
  SUM,
  MIN,
  MAX;

  public long apply(long a, long b) {
    return switch (this) {
      case SUM -> a + b;
      case MIN -> Math.min(a, b);
      case MAX -> Math.max(a, b);
    };
  }

  public Interval apply(Interval a, Interval b) {
    return new Interval(apply(a.lo(), b.lo()), apply(a.hi(), b.hi()));
  }

  /** The reduction of several values that each lie in the same interval. */
  public Interval repeat(Interval each, int count) {
    return this == SUM ? each.times(count) : each;
  }
}
