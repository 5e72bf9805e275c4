package io.leeway.workload.judge;

import io.leeway.workload.record.AnswerDetails;
import io.leeway.workload.record.Ends;
import org.jspecify.annotations.Nullable;

/** The numbers from {@code lo} to {@code hi}. */
record Range(double lo, double hi) {
  /** More than a sum over a whole fleet can differ by, if it is added up in another order. */
  private static final double ROUNDING = 1e-10;

  /** Null stands for an open end. */
  static Range of(@Nullable Double lo, @Nullable Double hi) {
    return new Range(
        lo == null ? Double.NEGATIVE_INFINITY : lo, hi == null ? Double.POSITIVE_INFINITY : hi);
  }

  /** Returns a leader's interval over the members that reported. */
  static Range reportedOf(AnswerDetails.Leader leader) {
    Ends reported = leader.reported();
    return reported == null
        ? new Range(leader.lo(), leader.hi())
        : of(reported.lo(), reported.hi());
  }

  Range hull(Range other) {
    return new Range(Math.min(lo, other.lo), Math.max(hi, other.hi));
  }

  Range allowingForRounding() {
    return new Range(lo - ROUNDING * Math.abs(lo), hi + ROUNDING * Math.abs(hi));
  }

  boolean overlaps(Range other) {
    return lo <= other.hi && other.lo <= hi;
  }

  boolean holds(Range other) {
    return lo <= other.lo && other.hi <= hi;
  }

  @Override
  public String toString() {
    return "[" + lo + ", " + hi + "]";
  }
}
