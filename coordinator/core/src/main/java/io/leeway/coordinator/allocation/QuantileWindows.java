package io.leeway.coordinator.allocation;

import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.evidence.PoolPlan.Window;
import io.leeway.link.evidence.Ranks;
import io.leeway.link.evidence.Sample;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Ticks;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.roster.MemberSet.Slice;
import java.util.List;

/**
 * The alternative to filters for a quantile whose members often cross it. At each beat, each relay
 * reports how many members are below a window around the result, and how many or which are inside
 * it.
 */
final class QuantileWindows {
  /** A member that crosses is passed on, and again until it has been ordered its new side. */
  private static final double REPORTS_PER_CROSSING = 2;

  /** On noisy values most groups are reported anyway, for their sums and extremes. */
  private static final double NEW_GROUP_SHARE = 0.5;

  /** A change of method passes every member on, so the other must be this much cheaper. */
  private static final double HYSTERESIS = 1.5;

  /** Within a window of this share of the allowed width, a count says enough. */
  private static final double COUNTED_WIDTH = 0.8;

  private final LiveTerm term;
  private final ZonePlanBuilders zones;
  private final List<Slice> slices;
  private final int metric;
  private final Interval lately;
  private final Interval window;
  private final Ranks.Detail detail;

  /** NaN unless one relay has all the members, and so can find the result itself. */
  private final double q;

  /**
   * Chooses the window.
   *
   * @param reachable the recent results, and the ranks to which missing members can move them
   */
  QuantileWindows(
      LiveTerm term,
      Quantile quantile,
      Interval lately,
      Interval reachable,
      double allowedTicks,
      ZonePlanBuilders zones) {
    this.term = term;
    this.zones = zones;
    this.slices = zones.slicesOf(term);
    this.metric = term.metricIn(zones.roster());
    this.lately = lately;
    boolean oneZone = term.resolveMembers(zones.roster()).slices().size() == 1;
    // If the missing leave no room within the bound, no answer needs those ranks to be sharp.
    Interval covered = reachable.width() - lately.width() <= allowedTicks ? reachable : lately;
    // A result outside the window has every member probed, so it is wider than the recent results.
    double least = 2.0 * covered.width();
    double countable = COUNTED_WIDTH * allowedTicks;
    this.detail = oneZone || least <= countable ? Ranks.Detail.COUNT : Ranks.Detail.READINGS;
    double reach = Math.max(least, countable) / 2;
    this.window =
        new Interval(
            Ticks.clamp((long) (covered.middle() - reach)),
            Ticks.clamp((long) (covered.middle() + reach)));
    this.q = oneZone ? quantile.q().doubleValue() : Double.NaN;
  }

  /** Puts the windows in the zones' plans if they are likely to be cheaper, and says whether. */
  boolean maybeUse() {
    double withFilters = 0;
    double withWindows = NEW_GROUP_SHARE * slices.size();
    for (Slice slice : slices) {
      for (int i = 0; i < slice.positions().size(); i++) {
        Sample sample = zones.of(slice).sample(slice.positions().get(i), metric);
        if (sample != null && !Float.isNaN(sample.noise())) {
          withFilters += Math.min(1, REPORTS_PER_CROSSING * chanceOfCrossing(sample));
          withWindows += detail == Ranks.Detail.READINGS ? chanceOfBeingInside(sample) : 0;
        }
      }
    }
    boolean used = term.statistics().usesWindows();
    boolean use = withWindows < withFilters * (used ? HYSTERESIS : 1 / HYSTERESIS);
    term.statistics().onMethodChosen(use);
    if (use) {
      slices.forEach(
          slice ->
              zones
                  .of(slice)
                  .follow(new Window(new SourceSet(metric, slice.positions()), window, detail, q)));
    }
    return use;
  }

  private double chanceOfCrossing(Sample sample) {
    double below = chanceBelow(lately.middle(), sample);
    // A value that moves by less than the window is wide stays in a close filter there.
    double mobility = Math.min(1, sample.noise() / Math.max(1.0, window.width()));
    return Math.min(below, 1 - below) * mobility;
  }

  private double chanceOfBeingInside(Sample sample) {
    return chanceBelow(window.hi(), sample) - chanceBelow(window.lo(), sample);
  }

  /** Of the next value, by the logistic curve that is closest to a normal distribution. */
  private static double chanceBelow(long level, Sample sample) {
    return 1 / (1 + Math.exp(1.7 * (sample.centre() - level) / Math.max(1, sample.noise())));
  }
}
