package io.leeway.model.reduction;

import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.metric.Sides;
import io.leeway.model.reduction.PartialAggregate.Total;
import java.util.List;

/** Adds the members' values. Its width is shared out as a budget, so it needs no band. */
record Sum() implements Reduction {
  @Override
  public Kind kind() {
    return Kind.SUM;
  }

  @Override
  public PartialAggregate reduce(List<Readings> zones, Metric metric, Interval focus) {
    Interval sum = Interval.ZERO;
    Sides open = Sides.NONE;
    for (Readings zone : zones) {
      sum = sum.plus(zone.sum());
      open = open.or(zone.openSides());
    }
    return new Total(sum, open);
  }

  @Override
  public PartialAggregate merge(PartialAggregate a, PartialAggregate b) {
    return new Total(a.value().plus(b.value()), ((Total) a).open().or(((Total) b).open()));
  }

  @Override
  public String spell(String series) {
    return "sum(" + series + ")";
  }
}
