package io.leeway.workload.judge;

import org.jspecify.annotations.Nullable;

/** When the condition of an alert last failed. It must be told of every beat, in order. */
final class AlertTruth {
  /** The cluster's default, which the bench leaves as it is. */
  static final long BEAT_US = 1_800_000;

  private long surelyFailedUs = -Span.NEVER;
  private long perhapsFailedUs = -Span.NEVER;

  /** An alert's window reaches back to the last beat that is at least so long before. */
  static long windowStartUs(long beatUs, int forSeconds) {
    return beatUs + Math.floorDiv(-forSeconds * 1_000_000L, BEAT_US) * BEAT_US;
  }

  /** Without a value, it may have held or not. */
  void note(long beatUs, @Nullable TrueValue value, double threshold) {
    Range range = value instanceof TrueValue.Scalar scalar ? scalar.range() : Range.of(null, null);
    if (range.hi() <= threshold) {
      surelyFailedUs = beatUs;
    }
    if (range.lo() <= threshold) {
      perhapsFailedUs = beatUs;
    }
  }

  boolean mayHaveHeld(long sinceUs) {
    return surelyFailedUs < sinceUs;
  }

  boolean mayHaveFailed(long sinceUs) {
    return perhapsFailedUs >= sinceUs;
  }
}
