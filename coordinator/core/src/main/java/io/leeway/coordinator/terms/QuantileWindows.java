package io.leeway.coordinator.terms;

import static java.util.Objects.requireNonNullElse;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.protocol.number.Range;
import java.util.stream.DoubleStream;

/** How the window of a quantile's bins allows for missing members, in plans and in probes alike. */
public final class QuantileWindows {
  /**
   * A window is stretched for at most so many missing members. More are a failure that will pass.
   */
  public static final int MOST_MISSING = 100;

  private static final double SHARE_BESIDE_MISSING = 0.125;

  private QuantileWindows() {}

  /**
   * Returns the share of the allowed width that the bins may take. Missing members need the rest.
   */
  public static double shareForBins(TermResult result) {
    return result.missing() == 0 ? 1 : SHARE_BESIDE_MISSING;
  }

  /**
   * Stretches a window over the members to which the missing ones can move the quantile. An open
   * end is a missing member's own, and no bin can narrow it.
   */
  public static Range withMissing(Range window, TermResult result) {
    Range whole = requireNonNullElse(result.wholeValue(), window);
    return DoubleStream.of(whole.lo(), whole.hi())
        .filter(Double::isFinite)
        .mapToObj(Range::exactly)
        .reduce(window, Range::hull);
  }

  /** Returns the range that a plan must count finely, if the quantile has been in this one. */
  public static Range neededFor(Range window, TermResult result) {
    return result.missing() > MOST_MISSING ? window : withMissing(window, result);
  }
}
