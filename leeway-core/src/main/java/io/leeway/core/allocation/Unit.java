package io.leeway.core.allocation;

import io.leeway.core.link.Group;
import io.leeway.protocol.datagram.Reach;
import java.util.ArrayList;
import java.util.List;

/** Something that can be given part of a sum's width: a pool, or one source's filter. */
final class Unit {
  final ZoneDraft zone;
  final Group group;
  final Savings savings;

  /** The size of its value, in ticks. */
  final double magnitude;

  final List<Budget> budgets = new ArrayList<>();

  /** How far it may stray either way, in ticks. */
  double slack;

  /**
   * Whether its values cannot be negative, and every sum that it is in allows more as they grow.
   */
  boolean relative;

  Unit(ZoneDraft zone, Group group, Savings savings, double magnitude, boolean relative) {
    this.zone = zone;
    this.group = group;
    this.savings = savings;
    this.magnitude = magnitude;
    this.relative = relative;
  }

  /** Slack that is large beside the value must not grow with it: one jump would take it all. */
  Reach reach(double ticksToUnits) {
    return Reach.of(
        slack * ticksToUnits, magnitude * ticksToUnits, relative && slack < magnitude / 2);
  }
}
