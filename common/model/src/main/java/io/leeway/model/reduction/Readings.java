package io.leeway.model.reduction;

import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Sides;
import io.leeway.model.reduction.PartialAggregate.Peaked;
import java.util.List;
import java.util.stream.IntStream;

/** What is known, for one instant, of those members in one zone that have a value. */
public interface Readings {
  int size();

  String id(int member);

  /** Where a member's value was. */
  Interval value(int member);

  /** Where the members' values are, in any order and perhaps more sharply than member by member. */
  default List<Interval> unordered() {
    return IntStream.range(0, size()).mapToObj(this::value).toList();
  }

  /** Its value, stretched to take in any spikes since the last beat. */
  Interval extremes(int member);

  /** Their sum, which a relay may have vouched for more sharply than the values add up. */
  Interval sum();

  /** The sides on which some value has saturated, so that their sum is no bound there. */
  default Sides openSides() {
    Sides open = Sides.NONE;
    for (int member = 0; member < size(); member++) {
      open = open.or(Sides.openIn(value(member)));
    }
    return open;
  }

  /** How far they go in one direction. There must be some. */
  default Peaked furthest(Extreme extreme) {
    return extreme.of(this);
  }
}
