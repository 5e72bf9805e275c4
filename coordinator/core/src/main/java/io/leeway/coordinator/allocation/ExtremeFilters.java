package io.leeway.coordinator.allocation;

import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.evidence.GroupExtreme;
import io.leeway.link.evidence.PoolPlan.Band;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.reduction.AllowedWidth;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.datagram.HalfWidth;
import java.util.List;
import java.util.OptionalLong;

/**
 * What a max needs, and with signs turned a min: a band for each zone's relay, which keeps the
 * answer sharp, and a ceiling for each agent, above which it raises an alarm.
 *
 * <p>Both are set by the lowest that the max has lately been, not by where it is. So when a leader
 * spikes and falls back, they are still in place, and nothing need be asked or ordered.
 */
final class ExtremeFilters {
  /** Of the allowed width: a close filter's reach, the ceilings' height, and their tolerance. */
  private static final double CLOSE = 0.45;

  private static final double HEIGHT = 0.85;
  private static final double TOLERANCE = 0.14;

  /** A spike of twice the bound above the answer must clear a close filter and this margin too. */
  private static final double ALARM = 0.4;

  private ExtremeFilters() {}

  static void allocate(LiveTerm term, Extreme extreme, ZonePlanBuilders zones) {
    List<Slice> own = zones.slicesOf(term);
    int direction = extreme.direction();
    OptionalLong bottom =
        term.statistics()
            .recent()
            .mapToLong(value -> direction > 0 ? value.middle() : -value.middle())
            .min();
    if (own.isEmpty() || bottom.isEmpty()) {
      return;
    }
    Roster roster = zones.roster();
    int index = term.metricIn(roster);
    Metric metric = roster.metrics().get(index);
    long level = direction * bottom.getAsLong();
    AllowedWidth allowance = term.allowance(new Interval(level, level), metric, 1);
    double width = allowance.ticks();
    boolean alone = term.resolveMembers(roster).slices().size() == 1;
    // A relative bound is a share of the interval's nearer end, not of its middle.
    double usable = allowance.relative() ? width / (1 + width / 2 / Math.abs(level)) : width;
    HalfWidth halfWidth = HalfWidth.of(usable / 2, (double) level, allowance.relative());

    double tick = metric.tick();
    HalfWidth close = HalfWidth.of(CLOSE * width * tick, level * tick, allowance.relative());
    HalfWidth alarm = HalfWidth.of(ALARM * width * tick, level * tick, allowance.relative());
    long least =
        term.statistics()
            .recent()
            .mapToLong(value -> direction > 0 ? value.lo() : -value.hi())
            .min()
            .orElseThrow();
    for (Slice slice : own) {
      ZonePlanBuilder zone = zones.of(slice);
      GroupExtreme group = new GroupExtreme(new SourceSet(index, slice.positions()), extreme);
      zone.follow(
          new Band(group, alone ? OptionalLong.empty() : OptionalLong.of(level), halfWidth));
      for (int i = 0; i < slice.positions().size(); i++) {
        FilterConstraints limits = zone.limits(slice.positions().get(i), index);
        if (limits != null) {
          limits.side(direction).stopAt(least + HEIGHT * width, TOLERANCE * width);
          limits.side(direction).alarmWithin(alarm);
          limits.closeReachAtMost(close);
        }
      }
    }
  }
}
