package io.leeway.relay;

import io.leeway.link.evidence.PoolPlan.Band;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Ticks;

/**
 * Chooses the filter for a group's max, and with signs turned for its min. A max is sharp enough
 * while every group's filter either fits closely or ends below the top of a band as wide as the
 * bound, and the leading group's does not reach below the band.
 */
final class BandFilters {
  // These are shares of the allowed width. A close filter reaches this far either way.
  private static final double CLOSE = 0.45;

  /** The band starts this far below the level, so that the leader can fall a little in silence. */
  private static final double BELOW = 0.25;

  private static final double ABOVE = 0.55;

  /** How far beyond either end of the band an existing filter may be left. */
  private static final double TOLERANCE = 0.095;

  /** A filter that is no wider than this is sharp enough wherever it is. */
  private static final double WIDEST = BELOW + ABOVE + 2 * TOLERANCE;

  /** A ceiling is put this far of the way up to the band's top, so that the band can fall. */
  private static final double PARTWAY = 0.4;

  private final int direction;
  private final Interval value;
  private final double width;
  private final double level;

  /** For a group whose max or min is now in this interval. */
  BandFilters(Band band, Interval value) {
    this.direction = band.of().extreme().direction();
    this.value = turned(value);
    this.level =
        band.level().isPresent()
            ? direction * (double) band.level().getAsLong()
            : Double.NEGATIVE_INFINITY;
    double reached = Math.max(level, this.value.lo());
    this.width = 2 * band.halfWidth().at(reached);
  }

  /** Whether a filter holds the value, and keeps the result sharp enough. */
  boolean accepts(Interval filter) {
    Interval held = turned(filter);
    if (!held.contains(value)) {
      return false;
    }
    boolean endsInBand = held.hi() <= level + (ABOVE + TOLERANCE) * width;
    boolean startsInBand = held.lo() >= level - (BELOW + TOLERANCE) * width;
    return held.width() <= WIDEST * width || (endsInBand && (startsInBand || !mayLead()));
  }

  /**
   * Whether the whole query's peak could be this one, which the group has reached since the last
   * beat.
   */
  boolean isNews(long peak) {
    return direction * peak > Math.max(level, value.hi());
  }

  Interval next() {
    double top = level + ABOVE * width;
    if (value.hi() > top) {
      return around(value.middle() - CLOSE * width, value.middle() + CLOSE * width);
    } else if (mayLead()) {
      return around(level - BELOW * width, top);
    }
    return around(-Ticks.LIMIT, value.hi() + PARTWAY * (top - value.hi()));
  }

  private boolean mayLead() {
    return value.hi() >= level;
  }

  private Interval around(double lo, double hi) {
    return turned(
        new Interval(
            Math.min(value.lo(), Ticks.clamp((long) Math.ceil(lo))),
            Math.max(value.hi(), Ticks.clamp((long) Math.floor(hi)))));
  }

  private Interval turned(Interval interval) {
    return direction > 0 ? interval : new Interval(-interval.hi(), -interval.lo());
  }
}
