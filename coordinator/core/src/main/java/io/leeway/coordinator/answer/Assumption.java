package io.leeway.coordinator.answer;

import io.leeway.model.metric.Metric;
import io.leeway.model.reduction.AssumedValues;
import io.leeway.protocol.number.Range;

/** Where an answer takes the values of some missing members to be. */
public sealed interface Assumption {
  /** The metric or the server expression that they lack. */
  String name();

  Range rangeOf(int member);

  /** Each member has a range of its own. */
  record OfGauge(Metric metric, AssumedValues values) implements Assumption {
    @Override
    public String name() {
      return metric.name();
    }

    @Override
    public Range rangeOf(int member) {
      return metric.rangeOfOne(values.value(member));
    }
  }

  /** One range holds for all the members, and for any key that they may have. */
  record OfExpression(String name, Range range) implements Assumption {
    @Override
    public Range rangeOf(int member) {
      return range;
    }
  }
}
