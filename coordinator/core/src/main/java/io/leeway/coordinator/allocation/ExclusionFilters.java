package io.leeway.coordinator.allocation;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermStatistics;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.reduction.AllowedWidth;
import io.leeway.model.reduction.BandedReduction;
import io.leeway.model.reduction.ExclusionBand;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Roster;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * The filters for a result that only members near it can change. The rest may roam on their own
 * side of its band, and so stay silent however they move.
 */
final class ExclusionFilters {
  /** A band is stretched for at most so many missing members. More are a failure that will pass. */
  private static final int MOST_MISSING = 100;

  private ExclusionFilters() {}

  static void allocate(LiveTerm term, BandedReduction reduction, ZonePlanBuilders zones) {
    Roster roster = zones.roster();
    List<Slice> own = zones.slicesOf(term);
    int index = term.metricIn(roster);
    Metric metric = roster.metrics().get(index);
    MemberSet scope = term.resolveMembers(roster);
    Interval lately = lately(term.statistics());
    if (lately == null || own.isEmpty()) {
      return;
    }
    Interval level = new Interval(lately.middle(), lately.middle());
    AllowedWidth allowance = term.allowance(level, metric, scope.members());
    ExclusionBand band = reduction.band(lately, allowance, metric);
    if (reduction instanceof Quantile quantile) {
      Interval reachable = stretchForMissing(lately, quantile, term.statistics().latest());
      band =
          new ExclusionBand(
              band.bottom() - (lately.lo() - reachable.lo()),
              band.top() + (reachable.hi() - lately.hi()),
              band.tolerance(),
              band.close());
      if (new QuantileWindows(term, quantile, lately, reachable, allowance.ticks(), zones)
          .maybeUse()) {
        return;
      }
    }
    for (Slice slice : own) {
      ZonePlanBuilder zone = zones.of(slice);
      zone.useFilters(new SourceSet(index, slice.positions()));
      for (int i = 0; i < slice.positions().size(); i++) {
        FilterConstraints limits = zone.limits(slice.positions().get(i), index);
        if (limits != null) {
          apply(band, limits);
        }
      }
    }
  }

  /**
   * Each missing member can move a quantile by one rank. The members at those ranks must not roam,
   * or the whole interval would reach as far as they may, and every member would be probed.
   */
  private static Interval stretchForMissing(
      Interval lately, Quantile quantile, @Nullable TermResult latest) {
    if (latest == null || latest.missing() == 0 || latest.missing() > MOST_MISSING) {
      return lately;
    }
    Quantile.Shift shift =
        quantile.shiftBy(latest.summary().partial(), latest.assumed(), latest.metric());
    return new Interval(Math.min(lately.lo(), shift.downTo()), Math.max(lately.hi(), shift.upTo()));
  }

  /** From the least to the greatest of the recent results' middles; null if there are none. */
  private static @Nullable Interval lately(TermStatistics statistics) {
    LongSummaryStatistics middles =
        statistics.toKeepSharp().mapToLong(Interval::middle).summaryStatistics();
    return middles.getCount() == 0 ? null : new Interval(middles.getMin(), middles.getMax());
  }

  private static void apply(ExclusionBand band, FilterConstraints limits) {
    if (belongsBelow(band, limits)) {
      limits.side(1).stopAt(band.bottom(), band.tolerance());
    } else {
      limits.side(-1).stopAt(-band.top(), band.tolerance());
    }
    limits.closeReachAtMost(band.close());
  }

  /** Within the band either side will do, so a member keeps the one that needs no order. */
  private static boolean belongsBelow(ExclusionBand band, FilterConstraints limits) {
    long position = limits.reading();
    if (position <= band.bottom() || position >= band.top()) {
      return position <= band.bottom();
    }
    return limits.side(1).inForce() - band.bottom() <= band.top() + limits.side(-1).inForce();
  }
}
