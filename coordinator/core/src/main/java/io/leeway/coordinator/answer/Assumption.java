package io.leeway.coordinator.answer;

import io.leeway.protocol.number.Range;
import java.util.function.IntFunction;

/**
 * Where an answer takes the values of some missing members to be.
 *
 * @param name the metric or the server expression that they lack
 * @param ranges by each member's place among them. A range holds for any key that the member may
 *     have
 */
public record Assumption(String name, IntFunction<Range> ranges) {
  public Range rangeOf(int member) {
    return ranges.apply(member);
  }
}
