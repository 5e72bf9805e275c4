package io.leeway.coordinator.allocation;

import io.leeway.link.evidence.SourceSet;
import io.leeway.protocol.datagram.HalfWidth;
import java.util.ArrayList;
import java.util.List;

/** Something that can be given part of a sum's width: a pool, or one source's filter. */
final class AllocationUnit {
  final ZonePlanBuilder zone;
  final SourceSet group;
  final MarginalSavings savings;

  /** The size of its value, in ticks. */
  final double magnitude;

  final List<WidthBudget> budgets = new ArrayList<>();

  /** How far it may stray either way, in ticks. */
  double slack;

  /**
   * Whether its values cannot be negative, and every sum that it is in allows more as they grow.
   */
  boolean relative;

  AllocationUnit(
      ZonePlanBuilder zone,
      SourceSet group,
      MarginalSavings savings,
      double magnitude,
      boolean relative) {
    this.zone = zone;
    this.group = group;
    this.savings = savings;
    this.magnitude = magnitude;
    this.relative = relative;
  }

  /** Slack that is large beside the value must not grow with it: one jump would take it all. */
  HalfWidth reach(double ticksToUnits) {
    return HalfWidth.of(
        slack * ticksToUnits, magnitude * ticksToUnits, relative && slack < magnitude / 2);
  }
}
