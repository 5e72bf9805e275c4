package io.leeway.model.reduction;

import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.reduction.PartialAggregate.Spread;
import io.leeway.protocol.datagram.HalfWidth;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.Predicate;

/**
 * Takes the value of nearest rank: the ceil(q n)-th smallest, and at least the first.
 *
 * <p>The k-th smallest value lies between the k-th smallest of the intervals' lower ends and the
 * k-th smallest of their upper ends. So the two sets of ends are counted separately, without the
 * members' names.
 */
public record Quantile(BigDecimal q) implements BandedReduction {
  /** Of the allowed width. Two close reaches and the grid's rounding must fit in it. */
  private static final double CLOSE = 0.42;

  /** Also of the allowed width: the room to move that the band leaves, and its tolerance. */
  private static final double MARGIN = 0.4;

  private static final double TOLERANCE = 0.5;

  /**
   * With the missing all low a result is at most {@code downTo}, and all high at least {@code
   * upTo}.
   */
  public record Shift(long downTo, long upTo) {}

  public Quantile {
    q = q.stripTrailingZeros();
  }

  @Override
  public PartialAggregate reduce(List<Readings> zones, Metric metric, Interval focus) {
    long[] lows = new long[zones.stream().mapToInt(Readings::size).sum()];
    long[] highs = new long[lows.length];
    int next = 0;
    for (Readings zone : zones) {
      for (Interval value : zone.unordered()) {
        lows[next] = value.lo();
        highs[next++] = value.hi();
      }
    }
    QuantileGrid grid = new QuantileGrid(focus);
    return spread(grid.round(lows, Math::min), grid.round(highs, Math::max));
  }

  @Override
  public PartialAggregate merge(PartialAggregate a, PartialAggregate b) {
    Spread one = (Spread) a;
    Spread other = (Spread) b;
    return spread(one.lows().plus(other.lows()), one.highs().plus(other.highs()));
  }

  /** The missing move the rank, so the result spans at least the values between two ranks. */
  @Override
  public long leastWidthWith(PartialAggregate reported, List<Readings> missing, Metric metric) {
    Shift shift = shiftBy(reported, missing, metric);
    return Math.max(0, shift.upTo() - shift.downTo());
  }

  /** How far down and up the missing members can certainly move the result. */
  public Shift shiftBy(PartialAggregate reported, List<Readings> missing, Metric metric) {
    Spread known = (Spread) reported;
    Spread assumed = (Spread) reduce(missing, metric, reported.value());
    int rank = rankAmong(known.lows().size() + assumed.lows().size());
    return new Shift(
        known.highs().plus(assumed.lows()).at(rank), known.lows().plus(assumed.highs()).at(rank));
  }

  /** A result is never wider than the widest of the intervals that reach into it. */
  @Override
  public Predicate<Interval> worthProbing(Interval result, double allowed, Metric metric) {
    double rounding = QuantileGrid.ROUNDING * allowed;
    return member ->
        member.width() > allowed - rounding
            && member.lo() < result.hi()
            && member.hi() > result.lo();
  }

  @Override
  public ExclusionBand band(Interval recent, AllowedWidth allowance, Metric metric) {
    double width = allowance.ticks();
    double tick = metric.tick();
    HalfWidth close =
        HalfWidth.of(CLOSE * width * tick, recent.middle() * tick, allowance.relative());
    return new ExclusionBand(
        recent.lo() - MARGIN * width, recent.hi() + MARGIN * width, TOLERANCE * width, close);
  }

  @Override
  public String spell(String series) {
    return "quantile(" + q.toPlainString() + ", " + series + ")";
  }

  private Spread spread(SortedCounts lows, SortedCounts highs) {
    int rank = rankAmong(lows.size());
    return new Spread(new Interval(lows.at(rank), highs.at(rank)), lows, highs);
  }

  /** In decimal, since 0.07 times 100 is more than 7 in binary. */
  private int rankAmong(int members) {
    BigDecimal place = q.multiply(BigDecimal.valueOf(members));
    return Math.max(1, place.setScale(0, RoundingMode.CEILING).intValueExact());
  }
}
