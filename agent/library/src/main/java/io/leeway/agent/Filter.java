package io.leeway.agent;

import io.leeway.agent.History.Hull;
import io.leeway.protocol.datagram.FilterRule;
import io.leeway.protocol.datagram.Floats;
import org.jspecify.annotations.Nullable;

/** The interval that a gauge is reported to be in. It moves only when the value escapes it. */
final class Filter {
  /** A relative half-width is not quite the same from a filter's centre as from its first value. */
  private static final double FIT_TOLERANCE = 1.01;

  private FilterRule rule = FilterRule.EXACT;
  private @Nullable Hull latest;
  private float lo = Float.NaN;
  private float hi = Float.NaN;

  /** NaN for an exact filter, or none. */
  float lo() {
    return lo;
  }

  float hi() {
    return hi;
  }

  FilterRule rule() {
    return rule;
  }

  /** Makes the filter hold these values. */
  void admit(Hull values) {
    latest = values;
    if (!(lo <= values.lo() && values.hi() <= hi)) {
      fitAround(values);
    }
  }

  /**
   * A filter that is too wide for the new rule is replaced at once. One that could now be wider is
   * left until its value escapes, since a change costs a report and by then one is due anyway.
   */
  void obey(FilterRule newRule) {
    rule = newRule;
    if (latest != null && !satisfiesRule()) {
      fitAround(latest);
    }
  }

  private boolean satisfiesRule() {
    if (Float.isNaN(lo)) {
      return true;
    }
    double centre = Float.isFinite(lo + hi) ? (lo + (double) hi) / 2 : 0;
    return (hi - (double) lo) / 2 <= FIT_TOLERANCE * halfWidthAt(centre, lo, hi);
  }

  private void fitAround(Hull values) {
    double centre = values.lo() / 2 + values.hi() / 2;
    double halfWidth = halfWidthAt(centre, values.lo(), values.hi());
    if (halfWidth == 0) {
      lo = Float.NaN;
      hi = Float.NaN;
      return;
    }
    boolean inside = withinLimits(values.lo(), values.hi());
    float wantedLo =
        (float) (inside ? Math.max(centre - halfWidth, rule.floor()) : centre - halfWidth);
    float wantedHi =
        (float) (inside ? Math.min(centre + halfWidth, rule.ceiling()) : centre + halfWidth);
    lo = Math.min(wantedLo, Floats.atMost(values.lo()));
    hi = Math.max(wantedHi, Floats.atLeast(values.hi()));
  }

  private double halfWidthAt(double centre, double from, double to) {
    double halfWidth = rule.reach().at(centre);
    return withinLimits(from, to) ? halfWidth : Math.min(halfWidth, rule.closeReach().at(centre));
  }

  private boolean withinLimits(double from, double to) {
    return rule.floor() <= from && to <= rule.ceiling();
  }
}
