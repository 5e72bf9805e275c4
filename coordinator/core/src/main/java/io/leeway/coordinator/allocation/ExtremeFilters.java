package io.leeway.coordinator.allocation;

import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.reduction.AllowedWidth;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.datagram.HalfWidth;
import java.util.List;
import java.util.OptionalLong;

/**
 * The filters for a max, and with signs turned for a min. The answer is sharp enough while nobody's
 * filter reaches above a band as wide as the bound, and one witness's does not reach below it.
 *
 * <p>The band is set by the lowest that the max has lately been, not by where it is. A leader that
 * spikes is above its ceiling, where its filter fits closely by itself; when it falls back, the
 * ceilings and the witness are still in place, and nothing need be asked or ordered.
 */
final class ExtremeFilters {
  /**
   * Of the allowed width: a close filter's reach, the band's height, and the ceilings' tolerance.
   */
  private static final double CLOSE = 0.45;

  private static final double HEIGHT = 0.85;
  private static final double TOLERANCE = 0.14;

  /** A spike of twice the bound above the answer must clear a close filter and this margin too. */
  private static final double ALARM = 0.4;

  private final int direction;
  private final int metric;
  private final double bottom;
  private final double width;
  private final HalfWidth close;
  private final HalfWidth alarm;

  private ExtremeFilters(
      int direction, int metric, double bottom, AllowedWidth allowance, double tick) {
    this.direction = direction;
    this.metric = metric;
    this.bottom = bottom;
    this.width = allowance.ticks();
    this.close = HalfWidth.of(CLOSE * width * tick, bottom * tick, allowance.relative());
    this.alarm = HalfWidth.of(ALARM * width * tick, bottom * tick, allowance.relative());
  }

  static void allocate(LiveTerm term, ZonePlanBuilders zones) {
    List<Slice> own = zones.slicesOf(term);
    if (own.isEmpty()) {
      return;
    }
    Roster roster = zones.roster();
    int direction = term.reduction() == Reduction.MAX ? 1 : -1;
    int index = term.metricIn(roster);
    Metric metric = roster.metrics().get(index);

    OptionalLong bottom =
        term.statistics()
            .recent()
            .mapToLong(value -> direction > 0 ? value.lo() : -value.hi())
            .min();
    if (bottom.isEmpty()) {
      return;
    }
    long level = direction * bottom.getAsLong();
    AllowedWidth allowance = term.allowance(new Interval(level, level), metric, 1);
    ExtremeFilters band =
        new ExtremeFilters(direction, index, bottom.getAsLong(), allowance, metric.tick());
    Interval any = metric.anyValue();
    // At the end of the metric's range the relay's cut of each filter shows the max is no lower.
    boolean needsWitness = bottom.getAsLong() != (direction > 0 ? any.lo() : -any.hi());
    band.apply(own, zones, needsWitness);
  }

  private void apply(List<Slice> slices, ZonePlanBuilders zones, boolean needsWitness) {
    double top = bottom + HEIGHT * width;
    FilterConstraints witness = null;
    double witnessAt = bottom;
    for (Slice slice : slices) {
      ZonePlanBuilder zone = zones.of(slice);
      for (int i = 0; i < slice.positions().size(); i++) {
        int source = slice.positions().get(i);
        FilterConstraints limits = zone.limits(source, metric);
        if (limits == null) {
          continue;
        }
        limits.side(direction).stopAt(top, TOLERANCE * width);
        limits.side(direction).alarmWithin(alarm);
        limits.closeReachAtMost(close);
        double position = limits.side(direction).position();
        if (witnessAt <= position && position <= top) {
          witness = limits;
          witnessAt = position;
        }
      }
    }
    if (witness != null && needsWitness) {
      witness.side(-direction).stopAt(-bottom, TOLERANCE * width);
    }
  }
}
