package io.leeway.model.metric;

import io.leeway.protocol.number.Range;

/** The sides on which an interval is open, that is, has no bound. */
public enum Sides {
  NONE,
  BELOW,
  ABOVE,
  BOTH;

  /** The sides on which one source's value has saturated its {@link Ticks}. */
  public static Sides openIn(Interval value) {
    Sides below = value.lo() <= -Ticks.LIMIT ? BELOW : NONE;
    return below.or(value.hi() >= Ticks.LIMIT ? ABOVE : NONE);
  }

  public Sides or(Sides other) {
    if (this == NONE || this == other) {
      return other;
    }
    return other == NONE ? this : BOTH;
  }

  /** The range without its bounds on these sides. */
  public Range open(Range range) {
    return new Range(
        this == BELOW || this == BOTH ? Double.NEGATIVE_INFINITY : range.lo(),
        this == ABOVE || this == BOTH ? Double.POSITIVE_INFINITY : range.hi());
  }
}
