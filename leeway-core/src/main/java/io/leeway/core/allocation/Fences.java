package io.leeway.core.allocation;

import static java.util.Objects.requireNonNull;

import io.leeway.core.metric.Interval;
import io.leeway.core.metric.Metric;
import io.leeway.core.reduction.Fence;
import io.leeway.core.reduction.Fenced;
import io.leeway.core.roster.Roster;
import io.leeway.core.roster.Scope;
import io.leeway.core.roster.Scope.Slice;
import io.leeway.core.terms.Experience;
import io.leeway.core.terms.LiveTerm;
import io.leeway.protocol.datagram.FilterRule;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The filters for a result that only members near it can change. The rest may roam on their own
 * side of its fence, and so stay silent however they move.
 */
final class Fences {
  private Fences() {}

  static void allocate(
      LiveTerm term, Fenced reduction, Roster roster, Map<Integer, ZoneDraft> zones) {
    int index = roster.metricIndex(term.term().metric());
    Metric metric = roster.metrics().get(index);
    Scope scope = term.scope(roster);
    Interval lately = lately(term.experience());
    if (lately == null) {
      return;
    }
    Interval level = new Interval(lately.middle(), lately.middle());
    Fence fence = reduction.fence(lately, term.allowance(level, metric, scope.members()), metric);
    for (Slice slice : scope.slices()) {
      ZoneDraft zone = zones.get(slice.zone().number());
      for (int i = 0; zone != null && i < slice.positions().size(); i++) {
        apply(fence, zone, slice.positions().get(i), index);
      }
    }
  }

  /** From the least to the greatest of the recent results' middles; null if there are none. */
  private static @Nullable Interval lately(Experience experience) {
    LongSummaryStatistics middles =
        experience.recent().stream()
            .mapToLong(finding -> finding.summary().value().middle())
            .summaryStatistics();
    return middles.getCount() == 0 ? null : new Interval(middles.getMin(), middles.getMax());
  }

  private static void apply(Fence fence, ZoneDraft zone, int source, int metric) {
    Limits limits = zone.limits(source, metric);
    if (limits == null) {
      return;
    }
    if (belongsBelow(fence, zone, source, metric)) {
      limits.side(1).stopAt(fence.bottom(), fence.tolerance());
    } else {
      limits.side(-1).stopAt(-fence.top(), fence.tolerance());
    }
    limits.closeReachAtMost(fence.close());
  }

  /** Within the fence either side will do, so a member keeps the one that needs no order. */
  private static boolean belongsBelow(Fence fence, ZoneDraft zone, int source, int metric) {
    long position = requireNonNull(zone.sample(source, metric)).reading().middle();
    if (position <= fence.bottom() || position >= fence.top()) {
      return position <= fence.bottom();
    }
    FilterRule rule = zone.rule(source, metric);
    double tick = zone.mirror().metrics().get(metric).tick();
    return rule.ceiling() / tick - fence.bottom() <= fence.top() - rule.floor() / tick;
  }
}
