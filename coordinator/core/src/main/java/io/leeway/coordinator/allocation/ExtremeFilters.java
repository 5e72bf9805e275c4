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
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;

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

  private final LiveTerm term;
  private final Extreme extreme;
  private final int index;
  private final Metric metric;

  private ExtremeFilters(LiveTerm term, Extreme extreme, Roster roster) {
    this.term = term;
    this.extreme = extreme;
    this.index = term.metricIn(roster);
    this.metric = roster.metrics().get(index);
  }

  static void allocate(LiveTerm term, Extreme extreme, ZonePlanBuilders zones) {
    List<Slice> own = zones.slicesOf(term);
    if (!own.isEmpty() && term.statistics().latest() != null) {
      ExtremeFilters filters = new ExtremeFilters(term, extreme, zones.roster());
      filters.setBands(own, zones);
      filters.setAlarms(own, zones);
    }
  }

  private void setBands(List<Slice> slices, ZonePlanBuilders zones) {
    long level = leastRecent(Interval::middle);
    AllowedWidth allowance = term.allowance(new Interval(level, level), metric, 1);
    double width = allowance.ticks();
    if (allowance.relative()) {
      // A relative bound is a share of the interval's nearer end, not of its middle.
      width /= 1 + width / 2 / Math.abs(level);
    }
    HalfWidth halfWidth = HalfWidth.of(width / 2, (double) level, allowance.relative());
    boolean oneZone = term.resolveMembers(zones.roster()).slices().size() == 1;
    for (Slice slice : slices) {
      GroupExtreme group = new GroupExtreme(new SourceSet(index, slice.positions()), extreme);
      zones
          .of(slice)
          .follow(
              new Band(group, oneZone ? OptionalLong.empty() : OptionalLong.of(level), halfWidth));
    }
  }

  private void setAlarms(List<Slice> slices, ZonePlanBuilders zones) {
    int direction = extreme.direction();
    long level = leastRecent(value -> extreme.reached(value, value));
    AllowedWidth allowance = term.allowance(new Interval(level, level), metric, 1);
    double width = allowance.ticks();
    double tick = metric.tick();
    HalfWidth close = HalfWidth.of(CLOSE * width * tick, level * tick, allowance.relative());
    HalfWidth alarm = HalfWidth.of(ALARM * width * tick, level * tick, allowance.relative());
    Ceiling ceiling =
        new Ceiling(direction, direction * level + HEIGHT * width, TOLERANCE * width, alarm, close);
    for (Slice slice : slices) {
      zones.of(slice).impose(ceiling, new SourceSet(index, slice.positions()));
    }
  }

  /** The least extreme of one point of each recent result. */
  private long leastRecent(ToLongFunction<Interval> point) {
    LongSummaryStatistics points =
        term.statistics().toKeepSharp().mapToLong(point).summaryStatistics();
    return extreme.direction() > 0 ? points.getMin() : points.getMax();
  }
}
