package io.leeway.coordinator.allocation;

import io.leeway.link.evidence.SourceSet;
import io.leeway.protocol.datagram.HalfWidth;
import java.util.ArrayList;
import java.util.List;

/** Something that can be given part of a sum's width: a pool, or one source's filter. */
public final class AllocationUnit {
  public final ZonePlanBuilder zone;
  public final SourceSet group;

  /** The deviation of its move from one beat to the next, in ticks. It is more than zero. */
  final double noise;

  /** The size of its value, in ticks. */
  final double magnitude;

  public final List<WidthBudget> budgets = new ArrayList<>();

  /** How far it may stray either way, in ticks. */
  public double slack;

  /**
   * Whether its values cannot be negative, and every sum that it is in allows more as they grow.
   */
  boolean relative;

  AllocationUnit(
      ZonePlanBuilder zone, SourceSet group, double noise, double magnitude, boolean relative) {
    this.zone = zone;
    this.group = group;
    this.noise = noise;
    this.magnitude = magnitude;
    this.relative = relative;
  }

  /** Slack that is large beside the value is fixed, since as a share one jump could multiply it. */
  public HalfWidth reach(double ticksToUnits) {
    return HalfWidth.of(
        slack * ticksToUnits, magnitude * ticksToUnits, relative && slack < magnitude / 2);
  }

  /** The most slack that any one of its budgets could give it. */
  double leastLimit() {
    double least = Double.POSITIVE_INFINITY;
    for (WidthBudget budget : budgets) {
      least = Math.min(least, budget.limit);
    }
    return least;
  }

  /** Its slack if the strictest of its budgets were shared equally. */
  public double equalPart() {
    double part = Double.POSITIVE_INFINITY;
    for (WidthBudget budget : budgets) {
      part = Math.min(part, budget.limit / budget.units.size());
    }
    return part;
  }
}
