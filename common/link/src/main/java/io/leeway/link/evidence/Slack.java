package io.leeway.link.evidence;

import io.leeway.model.keyed.Combination;
import io.leeway.protocol.datagram.HalfWidth;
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

  /**
   * Where cells roam. One whose centre is within {@code centres} has {@code filter} as its filter.
   * Any other reports before it falls back among them, since it may be the one that holds the
   * result up.
   */
  public record Band(Range centres, Range filter) {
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
    return reach(centre, weight == 0 ? 0 : stretch.at(centre), combination.adds());
  }

  /** Returns the same, given how far each unit of weight reaches from this centre. */
  double reach(double centre, double perWeight, boolean adds) {
    double reach = halfWidth.at(centre) + weight * perWeight;
    return band != null && adds && band.filter.hi() > 0 ? reach + band.filter.hi() : reach;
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

  /** Returns whether a value has some width, which may all come of rounding. */
  static boolean isRounded(double lo, double hi) {
    return lo < hi && isNarrow(lo, hi);
  }

  /** Returns whether a value is so narrow that any width that it has may come of rounding. */
  public static boolean isNarrow(double lo, double hi) {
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
