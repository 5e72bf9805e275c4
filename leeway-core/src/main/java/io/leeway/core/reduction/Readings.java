package io.leeway.core.reduction;

import io.leeway.core.metric.Interval;
import io.leeway.core.reduction.Gist.Peaked;

/** What is known, for one instant, of those members in one zone that have a value. */
public interface Readings {
  int size();

  String id(int member);

  /** Where a member's value was. */
  Interval value(int member);

  /** Its value, stretched to take in any spikes since the last beat. */
  Interval extremes(int member);

  /** Their sum, which a relay may have vouched for more sharply than the values add up. */
  Interval sum();

  /** How far they go in one direction. There must be some. */
  default Peaked furthest(Extreme extreme) {
    return extreme.of(this);
  }
}
