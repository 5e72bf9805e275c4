package io.leeway.link.evidence;

import io.leeway.model.keyed.Combination;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * How far a cell's filter reaches from its centre, which is the value that was last reported.
 *
 * @param band lets a cell roam while it is too far behind to affect a max, a min or a ranking
 * @param weight how many times its subject's {@link Stretch} it reaches besides. It is rounded down
 *     to eight bits
 */
public record Slack(HalfWidth halfWidth, @Nullable Band band, float weight) {
  public static final Slack NONE = new Slack(HalfWidth.NONE, null);

  /**
   * All rules share the slacks that have only a weight, which so stay in the processor's cache.
   * Threads may race to make one.
   */
  private static final @Nullable Slack[] BY_WEIGHT =
      new Slack[Stretch.shortened(Float.MAX_VALUE) + 1];

  /** A centre that is no wider than this share of its value is wide only through rounding. */
  private static final double ROUNDING = 0x1p-12;

  /** The holders of a key that this share of the members have may come and go without a report. */
  private static final double NEARLY_ALL = 0.9;

  /**
   * Where cells roam. One whose centre is within {@code centres} has {@code filter} as its filter.
   * Any other reports before it falls back among them, since it may be the one that holds the
   * result up.
   */
  public record Band(Range centres, Range filter) {
    /** Adds the filter of a cell of a max or a min, given the ends that it would have alone. */
    private void addFilter(
        Rows cells, int cell, double lo, double hi, int fewest, int most, Rows filters) {
      int key = cells.key(cell);
      if (cells.hi(cell) > centres.hi()) {
        filters.add(
            key, Math.max(lo, Math.min(hi, centres.hi())), Math.max(hi, filter.hi()), fewest, most);
      } else if (cells.lo(cell) < centres.lo()) {
        filters.add(
            key, Math.min(lo, filter.lo()), Math.min(hi, Math.max(lo, centres.lo())), fewest, most);
      } else {
        filters.add(key, filter.lo(), filter.hi(), fewest, most);
      }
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

  public Slack {
    weight = Stretch.expanded(Stretch.shortened(weight));
  }

  /** Makes a slack that is the same whatever the stretch. */
  public Slack(HalfWidth halfWidth, @Nullable Band band) {
    this(halfWidth, band, 0);
  }

  public static Slack weighing(double weight) {
    int index = Stretch.shortened((float) weight);
    Slack known = index < BY_WEIGHT.length ? BY_WEIGHT[index] : null;
    if (known == null) {
      known = new Slack(HalfWidth.NONE, null, (float) weight);
      BY_WEIGHT[index] = known;
    }
    return known;
  }

  /** Returns how far a filter reaches. A sum's cell may rise by its band's ceiling besides. */
  public double reach(double centre, Stretch stretch, Combination combination) {
    double reach = halfWidth.at(centre) + (weight == 0 ? 0 : weight * stretch.at(centre));
    return band != null && combination.adds() && band.filter.hi() > 0
        ? reach + band.filter.hi()
        : reach;
  }

  boolean isExact(Stretch stretch) {
    return band == null && halfWidth.amount() == 0 && (weight == 0 || stretch.amount() == 0);
  }

  /** Returns whether a cell with this centre is left to roam. */
  public boolean roams(Range centre) {
    return roams(centre.lo(), centre.hi());
  }

  public boolean roams(double lo, double hi) {
    return band != null && band.centres.lo() <= lo && hi <= band.centres.hi();
  }

  private boolean isNone() {
    return band == null && weight == 0 && halfWidth.amount() == 0;
  }

  /** Returns a slack that serves both, for a cell of about this value. */
  Slack and(Slack other, double value) {
    if (isNone() || other.isNone()) {
      return NONE;
    } else if (weight > 0 || other.weight > 0) {
      // A sum gives weights to the keys that matter to it, and needs little of the others.
      return other.weight == 0 || (weight > 0 && weight <= other.weight) ? this : other;
    }
    boolean isTighter = halfWidth.at(value) <= other.halfWidth.at(value);
    return new Slack(isTighter ? halfWidth : other.halfWidth, Band.and(band, other.band));
  }

  /**
   * Adds a cell's filter. It does not take over any doubt that the centre had at its own instant,
   * or the answer would stay wide after the doubt had passed. It says how many of the servers have
   * the key, which a tolerance needs, unless nearly all do.
   */
  void addFilter(
      Rows centres, int cell, Combination combination, int members, Stretch stretch, Rows filters) {
    int key = centres.key(cell);
    int holders = centres.possibly(cell);
    double centreLo = centres.lo(cell);
    double centreHi = centres.hi(cell);
    if (holders == 0 || Double.isInfinite(centreLo) || Double.isInfinite(centreHi)) {
      filters.add(key, 0, 0, 0, 0);
      return;
    }
    double middle = centres.middle(cell);
    double reach = reach(middle, stretch, combination);
    double lo = middle - reach;
    double hi = middle + reach;
    if ((centreLo < lo || hi < centreHi) && isNarrow(centreLo, centreHi)) {
      lo = Math.min(lo, centreLo);
      hi = Math.max(hi, centreHi);
    }
    boolean isCounted =
        isExact(stretch)
            || (combination != Combination.DISTRIBUTION
                && centres.surely(cell) == holders
                && holders < NEARLY_ALL * members);
    int fewest = isCounted ? holders : 1;
    int most = isCounted ? holders : members;
    if (band == null) {
      filters.add(key, lo, hi, fewest, most);
    } else if (combination.adds()) {
      // A key of a sum that is far behind needs only a ceiling, and may come and go.
      filters.add(key, centreLo < band.filter.lo() ? lo : band.filter.lo(), hi, 0, members);
    } else {
      band.addFilter(centres, cell, lo, hi, fewest, most, filters);
    }
  }

  /** Returns whether a value has some width, which may all come of rounding. */
  static boolean isRounded(double lo, double hi) {
    return lo < hi && isNarrow(lo, hi);
  }

  private static boolean isNarrow(double lo, double hi) {
    return hi - lo <= ROUNDING * Math.abs(lo / 2 + hi / 2);
  }

  void write(WireWriter out) {
    boolean hasOnlyWeight = halfWidth.amount() == 0 && band == null;
    out.unsigned(2L * Stretch.shortened(weight) + (hasOnlyWeight ? 0 : 1));
    if (!hasOnlyWeight) {
      halfWidth.write(out);
      out.optional(band, (some, to) -> to.shared(some, Band::write));
    }
  }

  static Slack read(WireReader in) {
    int head = in.index();
    float weight = Stretch.expanded(head / 2);
    return head % 2 == 0
        ? weighing(weight)
        : new Slack(
            HalfWidth.read(in), in.optional(from -> from.shared(Band.class, Band::read)), weight);
  }
}
