package io.leeway.model.reduction;

import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.reduction.PartialAggregate.Peaked;
import java.util.List;
import java.util.function.Predicate;

/**
 * Takes the value that is furthest in one direction.
 *
 * @param direction 1 for a max, or -1 for a min
 */
public record Extreme(int direction) implements SelectiveReduction {
  @Override
  public Kind kind() {
    return Kind.EXTREME;
  }

  @Override
  public PartialAggregate reduce(List<Readings> zones, Metric metric, Interval focus) {
    PartialAggregate furthest = zones.get(0).furthest(this);
    for (int zone = 1; zone < zones.size(); zone++) {
      furthest = merge(furthest, zones.get(zone).furthest(this));
    }
    return furthest;
  }

  /** Reduces one zone's members. */
  public Peaked of(Readings zone) {
    long lo = -direction * Long.MAX_VALUE;
    long hi = lo;
    long peak = lo;
    for (int member = 0; member < zone.size(); member++) {
      Interval value = zone.value(member);
      lo = further(lo, value.lo());
      hi = further(hi, value.hi());
      peak = further(peak, reached(value, zone.extremes(member)));
    }
    return new Peaked(new Interval(lo, hi), peak);
  }

  @Override
  public PartialAggregate merge(PartialAggregate a, PartialAggregate b) {
    long peak = further(((Peaked) a).peak(), ((Peaked) b).peak());
    return new Peaked(further(a.value(), b.value()), peak);
  }

  /** Only a member that might lie further out than the bound allows can make it too wide. */
  @Override
  public Predicate<Interval> worthProbing(Interval result, double allowed, Metric metric) {
    return member ->
        (direction > 0 ? member.hi() - result.lo() : result.hi() - member.lo()) > allowed;
  }

  @Override
  public String spell(String series) {
    return (direction > 0 ? "max(" : "min(") + series + ")";
  }

  /** The furthest that a member certainly went. */
  public long reached(Interval value, Interval extremes) {
    if (direction > 0) {
      return extremes.hi() > value.hi() ? extremes.hi() : value.lo();
    }
    return extremes.lo() < value.lo() ? extremes.lo() : value.hi();
  }

  public Interval further(Interval a, Interval b) {
    return new Interval(further(a.lo(), b.lo()), further(a.hi(), b.hi()));
  }

  public long further(long a, long b) {
    return direction > 0 ? Math.max(a, b) : Math.min(a, b);
  }
}
