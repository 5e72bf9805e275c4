package io.leeway.coordinator.window;

import static java.util.Objects.requireNonNull;

import io.leeway.model.formula.Sample;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Lookup;
import io.leeway.protocol.number.Range;
import org.jspecify.annotations.Nullable;

/**
 * What is known of one group's values over a run of steps. Every sum is rounded outwards.
 *
 * @param surely at how many steps it has a value
 * @param perhaps at how many others it may have one
 * @param hull holds each of those values, and is null if there are none
 * @param reached the greatest value is at least this
 * @param undercut the least value is at most this
 * @param last holds the latest value
 */
record Run(
    int surely,
    int perhaps,
    Range sum,
    @Nullable Range hull,
    double reached,
    double undercut,
    @Nullable Range last) {
  private static final Range ZERO = Range.exactly(0);
  private static final Range ONE = Range.exactly(1);

  static final Run EMPTY = new Run(0, 0, ZERO, null, Range.ALL.lo(), Range.ALL.hi(), null);

  static Run of(Truth exists, Range value) {
    return switch (exists) {
      case FALSE -> EMPTY;
      case UNKNOWN -> new Run(0, 1, value.hull(ZERO), value, EMPTY.reached, EMPTY.undercut, value);
      case TRUE -> new Run(1, 0, value, value, value.lo(), value.hi(), value);
    };
  }

  static Run ofZeros(int steps) {
    return steps == 0 ? EMPTY : new Run(steps, 0, ZERO, ZERO, 0, 0, ZERO);
  }

  /** Returns the same run with some further steps, anywhere in it, of which nothing is known. */
  Run withUnknown(int steps) {
    return steps == 0
        ? this
        : new Run(surely, perhaps + steps, Range.ALL, Range.ALL, reached, undercut, Range.ALL);
  }

  /**
   * Returns the same run with some further steps, each of which is empty or like one that it has.
   */
  Run withLike(int steps) {
    return hull == null
        ? this
        : new Run(
            surely,
            perhaps + steps,
            sum.plus(hull.hull(ZERO).times(Range.exactly(steps))),
            hull,
            reached,
            undercut,
            last);
  }

  Run then(Run later) {
    if (hull == null || later.hull == null) {
      return hull == null ? later : this;
    }
    return new Run(
        surely + later.surely,
        perhaps + later.perhaps,
        sum.plus(later.sum),
        hull.hull(later.hull),
        Math.max(reached, later.reached),
        Math.min(undercut, later.undercut),
        later.surely > 0 ? later.last : requireNonNull(last).hull(requireNonNull(later.last)));
  }

  /**
   * Returns a function of its values, or null if it certainly has none.
   *
   * @param steps how many steps it stands for, with a value or not
   */
  @Nullable Sample valueOf(Lookup.Function function, int steps) {
    if (hull == null) {
      return null;
    }
    Range count = new Range(Math.max(1, surely), surely + perhaps);
    Range value =
        switch (function) {
          case AVG -> within(hull, requireNonNull(sum.dividedBy(count)));
          case AVG_OR_ZERO -> sum.dividedBy(steps);
          case MIN -> within(new Range(Range.ALL.lo(), undercut), hull);
          case MAX -> within(new Range(reached, Range.ALL.hi()), hull);
          case SUM -> sum;
          case COUNT -> count;
          case LAST -> last;
          case PRESENT -> ONE;
        };
    return surely > 0 ? Sample.certain(value) : Sample.possible(value);
  }

  /** Returns the part of a range that is within some limits, or else the nearer limit. */
  static Range within(Range limits, Range range) {
    return new Range(
        Math.min(Math.max(range.lo(), limits.lo()), limits.hi()),
        Math.min(Math.max(range.hi(), limits.lo()), limits.hi()));
  }
}
