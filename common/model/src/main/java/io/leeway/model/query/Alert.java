package io.leeway.model.query;

import io.leeway.model.metric.Threshold;

/**
 * A condition on a query's value.
 *
 * @param forUs how long it must have held before the alert fires; zero for at once
 */
public record Alert(Threshold threshold, long forUs) {
  /** Whether one value of one member proves that an alert on this aggregate is firing. */
  public boolean isProvedBy(double value, Aggregate aggregate) {
    Aggregate needed = threshold.isUpward() ? Aggregate.MAX : Aggregate.MIN;
    return forUs == 0 && aggregate == needed && threshold.passes(value);
  }

  @Override
  public String toString() {
    String time = forUs % 1_000_000 == 0 ? forUs / 1_000_000 + "s" : forUs / 1_000 + "ms";
    return threshold + (forUs == 0 ? "" : " for " + time);
  }
}
