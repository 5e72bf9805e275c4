package io.leeway.model.reduction;

import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.metric.Threshold;
import io.leeway.model.reduction.PartialAggregate.Total;
import io.leeway.protocol.datagram.Floats;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.number.Range;
import java.util.List;
import java.util.function.Predicate;

/** Counts the members whose values pass a threshold. Its result is in members, and not in ticks. */
public record Count(Threshold threshold) implements BandedReduction {
  @Override
  public PartialAggregate reduce(List<Readings> zones, Metric metric, Interval focus) {
    long divide = divide(metric);
    long surely = 0;
    long possibly = 0;
    for (Readings zone : zones) {
      for (int member = 0; member < zone.size(); member++) {
        Interval vote = vote(zone.value(member), divide);
        surely += vote.lo();
        possibly += vote.hi();
      }
    }
    return new Total(new Interval(surely, possibly));
  }

  @Override
  public PartialAggregate merge(PartialAggregate a, PartialAggregate b) {
    return new Total(a.value().plus(b.value()));
  }

  @Override
  public Predicate<Interval> worthProbing(Interval result, double allowed, Metric metric) {
    long divide = divide(metric);
    return member -> vote(member, divide).width() > 0;
  }

  /**
   * Filters end at floats, so the band must too, or one would be rounded across it. A member that
   * crosses hides nothing until it has been told of its new side.
   */
  @Override
  public ExclusionBand band(Interval recent, AllowedWidth allowance, Metric metric) {
    long divide = divide(metric);
    Range gap = metric.range(new Interval(divide, divide));
    Range next = metric.range(new Interval(divide + 1, divide + 1));
    double bottom = Floats.atMost(gap.lo());
    double top = Floats.atLeast(next.hi());
    return new ExclusionBand(bottom / metric.tick(), top / metric.tick(), 0, HalfWidth.NONE);
  }

  @Override
  public String spell(String series) {
    return "count(" + series + " " + threshold + ")";
  }

  /** What a member adds to the count: 0, 1, or either. */
  private Interval vote(Interval value, long divide) {
    int surelyOver = value.lo() > divide ? 1 : 0;
    int possiblyOver = value.hi() > divide ? 1 : 0;
    return threshold.isUpward()
        ? new Interval(surelyOver, possiblyOver)
        : new Interval(1 - possiblyOver, 1 - surelyOver);
  }

  /** The last tick that is on the lower side of the threshold. */
  private long divide(Metric metric) {
    double level = threshold.level();

    Interval around = metric.ticks(level, level);
    boolean levelIsLower = threshold.passes(level) != threshold.isUpward();
    return levelIsLower ? around.lo() : around.hi() - 1;
  }
}
