package io.leeway.model.reduction;

import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Sides;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where some missing members are taken to be. They are reduced like readings, so a missing member
 * is simply one whose interval is very wide.
 */
public final class AssumedValues implements Readings {
  private final int size;
  private final IntFunction<Interval> values;

  // Many terms share one of these, so these are worked out once, and only if they are needed.
  private @Nullable Interval sum;
  private @Nullable Interval hull;

  public AssumedValues(int size, IntFunction<Interval> values) {
    this.size = size;
    this.values = values;
  }

  @Override
  public int size() {
    return size;
  }

  /** A missing member is never ranked, so it needs no name here. */
  @Override
  public String id(int member) {
    return "";
  }

  @Override
  public Interval value(int member) {
    return values.apply(member);
  }

  @Override
  public Interval extremes(int member) {
    return value(member);
  }

  @Override
  public Interval sum() {
    if (sum == null) {
      sum = all().reduce(Interval.ZERO, Interval::plus);
    }
    return sum;
  }

  @Override
  public Sides openSides() {
    return Sides.openIn(hull());
  }

  /** The least interval that holds all of them. There must be some. */
  public Interval hull() {
    if (hull == null) {
      hull = all().reduce(Interval::hull).orElseThrow();
    }
    return hull;
  }

  private Stream<Interval> all() {
    return IntStream.range(0, size).mapToObj(values);
  }
}
