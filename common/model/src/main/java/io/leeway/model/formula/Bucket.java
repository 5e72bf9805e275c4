package io.leeway.model.formula;

import io.leeway.protocol.number.Range;

/** The edges of one bucket of a histogram, and how Prometheus interpolates between them. */
record Bucket(Range span, Interpolation interpolation) {
  /** This is far more than a power can be off by, here or in Prometheus. */
  private static final Range ROUNDING = new Range(1 - 1e-12, 1 + 1e-12);

  enum Interpolation {
    /** A classic bucket is interpolated linearly. One that is open stands for its finite edge. */
    LINEAR,
    /** An exponential bucket is interpolated on a logarithmic scale. */
    LOGARITHMIC,
    /** Prometheus's number may be anywhere in the bucket. */
    UNKNOWN
  }

  boolean isUnknown() {
    return interpolation == Interpolation.UNKNOWN;
  }

  /** Returns the number that Prometheus gives this far through the bucket's observations. */
  Range valueAt(double fraction) {
    if (isUnknown()) {
      return span;
    } else if (span.isOpen()) {
      return Range.exactly(Double.isInfinite(span.hi()) ? span.lo() : span.hi());
    }
    Range lower = Range.exactly(span.lo());
    Range value;
    if (interpolation == Interpolation.LINEAR) {
      Range width = Range.exactly(span.hi()).plus(lower.negated());
      value = lower.plus(width.times(Range.exactly(fraction)));
    } else {
      double growth = StrictMath.pow(span.hi() / span.lo(), fraction);
      value = lower.times(Range.exactly(growth)).times(ROUNDING);
    }
    return value.max(lower).min(Range.exactly(span.hi()));
  }
}
