package io.leeway.model.metric;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** A closed interval in a metric's ticks. Sums of these are exact. */
public record Interval(long lo, long hi) {
  public static final Interval ZERO = new Interval(0, 0);

  public Interval {
    if (lo > hi) {
      throw new IllegalArgumentException("an inverted interval: " + lo + " to " + hi);
    }
  }

  public long width() {
    return hi - lo;
  }

  public long middle() {
    return lo + width() / 2;
  }

  public boolean contains(Interval other) {
    return lo <= other.lo && other.hi <= hi;
  }

  public Interval plus(Interval other) {
    return new Interval(lo + other.lo, hi + other.hi);
  }

  /** The part of this that is also in the other. They must overlap. */
  public Interval intersection(Interval other) {
    return new Interval(Math.max(lo, other.lo), Math.min(hi, other.hi));
  }

  /** The least interval that holds both. */
  public Interval hull(Interval other) {
    return new Interval(Math.min(lo, other.lo), Math.max(hi, other.hi));
  }

  public boolean overlaps(Interval other) {
    return lo <= other.hi && other.lo <= hi;
  }

  public Interval times(int count) {
    return new Interval(lo * count, hi * count);
  }

  public void write(WireWriter out) {
    out.signed(lo).unsigned(width());
  }

  public static Interval read(WireReader in) {
    long lo = in.signed();
    return new Interval(lo, lo + in.unsigned());
  }
}
