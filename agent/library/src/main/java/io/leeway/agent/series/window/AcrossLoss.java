package io.leeway.agent.series.window;

import io.leeway.agent.series.value.Arithmetic;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.number.Range;

/** What a function that needs every sample gives while its window spans a clean restart. */
public enum AcrossLoss {
  /** It gives nothing, and its window starts again. */
  NOTHING,

  /** It goes by the samples on both sides, as its query allows. */
  PARTIAL,

  /** It is unknown, but the lost samples can only have raised it. */
  AT_LEAST,

  /** It is unknown, but the lost samples can only have lowered it. */
  AT_MOST;

  /** This stands for an open end, since arithmetic takes a range with an infinity for unknown. */
  private static final double FAR = 1e100;

  public static AcrossLoss of(ServerExpression leaf) {
    if (!(leaf instanceof WindowCall call) || !call.selector().offset().isZero()) {
      return NOTHING;
    } else if (call.mayOmitSamples()) {
      return PARTIAL;
    }
    return switch (call.function()) {
      case CHANGES, RESETS, MAX_OVER_TIME -> AT_LEAST;
      case MIN_OVER_TIME -> AT_MOST;
      default -> NOTHING;
    };
  }

  public boolean isOneSided() {
    return this == AT_LEAST || this == AT_MOST;
  }

  /** Takes the result for the samples that were seen, and allows for any others. */
  public Range widen(Range seen) {
    if (!Arithmetic.isFinite(seen)) {
      return Arithmetic.UNKNOWN;
    }
    return seen.hull(Range.exactly(this == AT_LEAST ? FAR : -FAR));
  }
}
