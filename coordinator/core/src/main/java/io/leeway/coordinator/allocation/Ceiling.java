package io.leeway.coordinator.allocation;

import io.leeway.protocol.datagram.HalfWidth;

/**
 * What a max or a min needs of each member's filter.
 *
 * @param direction 1 for a max, or -1 for a min
 * @param edge in ticks, where a filter must stop
 * @param tolerance how far past the edge an existing rule may be left
 * @param alarm how far beyond its filter a value raises an alarm
 * @param closeReach of a filter that is beyond the edge
 */
record Ceiling(
    int direction, double edge, double tolerance, HalfWidth alarm, HalfWidth closeReach) {

  void applyTo(FilterConstraints limits) {
    limits.side(direction).stopAt(edge, tolerance);
    limits.side(direction).alarmWithin(alarm);
    limits.closeReachAtMost(closeReach);
  }
}
