package io.leeway.core.allocation;

import io.leeway.core.metric.Interval;
import io.leeway.core.metric.Metric;
import io.leeway.core.reduction.Fence;
import io.leeway.core.reduction.Fenced;
import io.leeway.core.roster.Roster;
import io.leeway.core.roster.Scope;
import io.leeway.core.roster.Scope.Slice;
import io.leeway.core.terms.Experience;
import io.leeway.core.terms.LiveTerm;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * The filters for a result that only members near it can change. The rest may roam on their own
 * side of its fence, and so stay silent however they move.
 */
final class Fences {
  private Fences() {}

  static void allocate(LiveTerm term, Fenced reduction, ZoneDrafts zones) {
    Roster roster = zones.roster();
    List<Slice> own = zones.slicesOf(term);
    int index = term.metricIn(roster);
    Metric metric = roster.metrics().get(index);
    Scope scope = term.scope(roster);
    Interval lately = lately(term.experience());
    if (lately == null || own.isEmpty()) {
      return;
    }
    Interval level = new Interval(lately.middle(), lately.middle());
    Fence fence = reduction.fence(lately, term.allowance(level, metric, scope.members()), metric);
    for (Slice slice : own) {
      ZoneDraft zone = zones.of(slice);
      for (int i = 0; i < slice.positions().size(); i++) {
        Limits limits = zone.limits(slice.positions().get(i), index);
        if (limits != null) {
          apply(fence, limits);
        }
      }
    }
  }

  /** From the least to the greatest of the recent results' middles; null if there are none. */
  private static @Nullable Interval lately(Experience experience) {
    LongSummaryStatistics middles =
        experience.recent().mapToLong(Interval::middle).summaryStatistics();
    return middles.getCount() == 0 ? null : new Interval(middles.getMin(), middles.getMax());
  }

  private static void apply(Fence fence, Limits limits) {
    if (belongsBelow(fence, limits)) {
      limits.side(1).stopAt(fence.bottom(), fence.tolerance());
    } else {
      limits.side(-1).stopAt(-fence.top(), fence.tolerance());
    }
    limits.closeReachAtMost(fence.close());
  }

  /** Within the fence either side will do, so a member keeps the one that needs no order. */
  private static boolean belongsBelow(Fence fence, Limits limits) {
    long position = limits.reading();
    if (position <= fence.bottom() || position >= fence.top()) {
      return position <= fence.bottom();
    }
    return limits.side(1).inForce() - fence.bottom() <= fence.top() + limits.side(-1).inForce();
  }
}
