package io.leeway.link.evidence;

import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * How far a cell's filter reaches from its centre, which is the value that was last reported.
 *
 * @param band lets a cell roam while it is too far behind to affect a max, a min or a ranking
 */
public record Slack(HalfWidth halfWidth, @Nullable Band band) {
  public static final Slack NONE = new Slack(HalfWidth.NONE, null);

  /** A centre that is no wider than this share of its value is wide only through rounding. */
  private static final double ROUNDING = 0x1p-12;

  /**
   * Where cells roam. One whose centre is within {@code centres} has {@code filter} as its filter.
   * Any other reports before it falls back among them, since it may be the one that holds the
   * result up.
   */
  public record Band(Range centres, Range filter) {
    private Range filterOf(Range centre, Range close) {
      if (centres.contains(centre)) {
        return filter;
      }
      boolean isAbove = centre.hi() > centres.hi();
      return isAbove
          ? new Range(
              Math.max(close.lo(), Math.min(close.hi(), centres.hi())),
              Math.max(close.hi(), filter.hi()))
          : new Range(
              Math.min(close.lo(), filter.lo()),
              Math.min(close.hi(), Math.max(close.lo(), centres.lo())));
    }

    private static @Nullable Band and(@Nullable Band one, @Nullable Band other) {
      if (one == null || other == null) {
        return null;
      }
      Range centres = overlap(one.centres, other.centres);
      Range filter = overlap(one.filter, other.filter);
      return centres.lo() <= centres.hi() && filter.lo() <= filter.hi()
          ? new Band(centres, filter)
          : null;
    }

    private static Range overlap(Range one, Range other) {
      return new Range(Math.max(one.lo(), other.lo()), Math.min(one.hi(), other.hi()));
    }

    private void write(WireWriter out) {
      out.range(centres).range(filter);
    }

    private static Band read(WireReader in) {
      return new Band(in.range(), in.range());
    }
  }

  /** Returns whether a cell with this centre is left to roam. */
  public boolean roams(Range centre) {
    return band != null && band.centres.contains(centre);
  }

  /** Returns a slack that serves both, for a cell of about this value. */
  Slack and(Slack other, double value) {
    boolean isTighter = halfWidth.at(value) <= other.halfWidth.at(value);
    return new Slack(isTighter ? halfWidth : other.halfWidth, Band.and(band, other.band));
  }

  /**
   * Returns a cell's filter. It does not take over any doubt that the centre had at its own
   * instant, or the answer would stay wide after the doubt had passed. Only an exact filter says
   * how many of the servers have the key.
   */
  KeyedValue filterAround(KeyedValue centre, Subject subject) {
    int members = subject.sources().size();
    Range value = centre.range();
    if (centre.possibly() == 0 || value.isOpen()) {
      return KeyedValue.absent(centre.key());
    }
    if (band != null && subject.combination().adds()) {
      // A key of a sum that is far behind needs only a ceiling, and may come and go.
      Range filter =
          value.lo() < band.filter.lo()
              ? closeAround(value)
              : new Range(band.filter.lo(), closeAround(value).hi());
      return new KeyedValue(centre.key(), filter.lo(), filter.hi(), 0, members);
    }
    Range filter = band == null ? closeAround(value) : band.filterOf(value, closeAround(value));
    return equals(NONE)
        ? new KeyedValue(
            centre.key(), filter.lo(), filter.hi(), centre.possibly(), centre.possibly())
        : new KeyedValue(centre.key(), filter.lo(), filter.hi(), 1, members);
  }

  private Range closeAround(Range centre) {
    double middle = centre.middle();
    double reach = halfWidth.at(middle);
    Range filter = new Range(middle - reach, middle + reach);
    return isNarrow(centre) ? filter.hull(centre) : filter;
  }

  /** Returns whether a value has some width, which may all come of rounding. */
  static boolean isRounded(KeyedValue value) {
    return value.lo() < value.hi() && isNarrow(value.range());
  }

  private static boolean isNarrow(Range value) {
    return value.hi() - value.lo() <= ROUNDING * Math.abs(value.middle());
  }

  void write(WireWriter out) {
    halfWidth.write(out);
    out.optional(band, (some, to) -> to.shared(some, Band::write));
  }

  static Slack read(WireReader in) {
    return new Slack(HalfWidth.read(in), in.optional(from -> from.shared(Band.class, Band::read)));
  }
}
