package io.leeway.model.reduction;

import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import java.util.List;

/**
 * How intervals combine, in a metric's ticks. Each coordinator reduces the members that it has, and
 * the parts can be merged in any order.
 */
public sealed interface Reduction permits Sum, SelectiveReduction {
  Reduction SUM = new Sum();
  Extreme MIN = new Extreme(-1);
  Extreme MAX = new Extreme(1);

  /** How it is planned and probed. Switch over this, so that the compiler finds a new kind. */
  enum Kind {
    /** The {@link Sum}, to whose width every member adds. */
    SUM,
    /** An {@link Extreme}, which a relay can report for a whole group. */
    EXTREME,
    /** A {@link BandedReduction}. */
    BANDED
  }

  Kind kind();

  /**
   * Reduces some members.
   *
   * @param zones at least one, and none empty
   * @param focus where the result is expected; a wrong guess can only make it wider
   */
  PartialAggregate reduce(List<Readings> zones, Metric metric, Interval focus);

  /** The partial aggregate of both, which must be of this reduction and cover different members. */
  PartialAggregate merge(PartialAggregate a, PartialAggregate b);

  /**
   * The result, counting some more members of which only a range is assumed.
   *
   * @param missing at least one, and none empty
   */
  default Interval withMissing(PartialAggregate reported, List<Readings> missing, Metric metric) {
    return merge(reported, reduce(missing, metric, reported.value())).value();
  }

  /** The least width that {@link #withMissing} may have once the reported values are exact. */
  default long leastWidthWith(PartialAggregate reported, List<Readings> missing, Metric metric) {
    return Math.max(0, withMissing(reported, missing, metric).width() - reported.value().width());
  }

  /** As it is written in a query, around a metric and its selector. */
  String spell(String series);
}
