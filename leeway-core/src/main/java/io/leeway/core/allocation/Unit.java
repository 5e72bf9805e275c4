package io.leeway.core.allocation;

import io.leeway.core.link.Group;
import io.leeway.protocol.datagram.Reach;
import java.util.ArrayList;
import java.util.List;

/** Something that can be given part of a sum's width: a pool, or one source's filter. */
final class Unit {
  final ZoneDraft zone;
  final Group group;

  /** The deviation of its move from one beat to the next, in ticks. */
  double noise;

  /** The size of its value, in ticks. */
  double magnitude;

  double weight = 1;
  double[] rungs = {};
  double[] counts = {};

  /** How far it may stray either way, in ticks. */
  double slack;

  /** Whether every sum that it is in allows more as the values grow. */
  boolean relative;

  final List<Budget> budgets = new ArrayList<>();

  Unit(ZoneDraft zone, Group group) {
    this.zone = zone;
    this.group = group;
  }

  /** Slack that is large beside the value must not grow with it: one jump would take it all. */
  Reach reach(double ticksToUnits) {
    return Reach.of(
        slack * ticksToUnits, magnitude * ticksToUnits, relative && slack < magnitude / 2);
  }
}
