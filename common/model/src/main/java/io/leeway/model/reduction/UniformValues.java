package io.leeway.model.reduction;

import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Sides;
import io.leeway.model.reduction.PartialAggregate.Peaked;
import java.util.Collections;
import java.util.List;

/**
 * Some missing members that are all taken to be in one range. A sum, a max or a min of them takes
 * no longer for a whole fleet than for one.
 */
public record UniformValues(int size, Interval range) implements Readings {

  /** A missing member is never ranked, so it needs no name here. */
  @Override
  public String id(int member) {
    return "";
  }

  @Override
  public Interval value(int member) {
    return range;
  }

  @Override
  public List<Interval> unordered() {
    return Collections.nCopies(size, range);
  }

  @Override
  public Interval extremes(int member) {
    return range;
  }

  @Override
  public Interval sum() {
    return new Interval(Math.multiplyExact(range.lo(), size), Math.multiplyExact(range.hi(), size));
  }

  @Override
  public Sides openSides() {
    return Sides.openIn(range);
  }

  @Override
  public Peaked furthest(Extreme extreme) {
    return extreme.of(new UniformValues(1, range));
  }
}
