package io.leeway.coordinator.answer;

import io.leeway.model.query.Bound;
import io.leeway.protocol.number.Range;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What the evidence says of one value, and the one place where that is held against a bound.
 *
 * @param range over all the members, with each missing one anywhere in its assumed range
 * @param reported over the members that reported, if some are missing
 */
public record Measurement(
    Coverage coverage,
    Range range,
    @Nullable Range reported,
    @Nullable Double peak,
    List<Ranked> ranking) {
  /**
   * Labels the value by its evidence alone. What was ordered, planned or hoped plays no part here,
   * which is why no fault in allocation can make an answer wrong.
   */
  public Result label(Bound bound) {
    boolean withinBound = meets(range, Ranked::range, bound);
    boolean bounded = withinBound && coverage.isWhole();
    return new Result(
        bounded ? Status.BOUNDED : Status.WIDENED,
        range,
        bound.allowedWidth(range),
        coverage,
        bounded ? null : reason(),
        reported,
        withinBound,
        actOn(bound),
        peak,
        null,
        ranking,
        null);
  }

  private @Nullable Basis actOn(Bound bound) {
    if (!coverage.tolerated()) {
      return null;
    } else if (meets(range, Ranked::range, bound)) {
      return Basis.ALL;
    }
    return reported != null && meets(reported, Ranked::overReported, bound) ? Basis.REPORTED : null;
  }

  /** A ranking meets its bound only if each of its members does too. */
  private boolean meets(Range value, Function<Ranked, Range> rangeOfLeader, Bound bound) {
    boolean meets = fits(value, bound);
    for (Ranked ranked : ranking) {
      meets &= fits(rangeOfLeader.apply(ranked), bound);
    }
    return meets;
  }

  private static boolean fits(Range range, Bound bound) {
    double allowedWidth = bound.allowedWidth(range);
    return !range.isOpen() && range.width() <= allowedWidth;
  }

  private Reason reason() {
    if (!coverage.isWhole()) {
      return coverage.reason();
    }
    boolean open = range.isOpen() || ranking.stream().anyMatch(ranked -> ranked.range().isOpen());
    return open ? Reason.VALUE_TOO_LARGE : Reason.TOO_WIDE;
  }
}
