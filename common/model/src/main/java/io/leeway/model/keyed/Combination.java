package io.leeway.model.keyed;

import io.leeway.protocol.number.Range;

/** How the values of several servers are combined. The order is part of the wire format. */
public enum Combination {
  SUM,
  MAX,
  MIN,
  /** Every server's values are kept apart, under keys that begin with its id. */
  HIGHEST,
  /** The same, for a ranking of the lowest. */
  LOWEST,
  /** The values are counted in the bins of a {@link Distribution}. */
  DISTRIBUTION;

  /** Whether each key belongs to one server. */
  public boolean keepsServersApart() {
    return this == HIGHEST || this == LOWEST;
  }

  /** Returns -1 if it is the lowest values that matter most, and otherwise 1. */
  public int direction() {
    return this == MIN || this == LOWEST ? -1 : 1;
  }

  /** Returns whether every server's value adds to the result. */
  public boolean adds() {
    return this == SUM || this == DISTRIBUTION;
  }

  /** Returns the further of two peaks, where NaN stands for none. */
  public double further(double one, double other) {
    return Double.isNaN(one) || direction() * other > direction() * one ? other : one;
  }

  /** Returns how far a value may reach in the direction that matters. */
  public double reachOf(double lo, double hi) {
    return -placeOf(lo, hi);
  }

  /**
   * Returns the width that the combination of two values must keep, if each reaches so far and must
   * keep so much of its own.
   */
  public double leastWidth(double reach, double width, double otherReach, double otherWidth) {
    return adds()
        ? width + otherWidth
        : Math.max(reach, otherReach) - Math.max(reach - width, otherReach - otherWidth);
  }

  /** Returns a number that is lower for a value that is more worth listing. */
  public double placeOf(double lo, double hi) {
    return direction() < 0 ? lo : -hi;
  }

  /** The least that the combination of two values can be, given the least of each. */
  public double lower(double one, double other) {
    if (adds()) {
      return Range.sumAtMost(one, other);
    }
    return direction() > 0 ? Math.max(one, other) : Math.min(one, other);
  }

  /** The greatest that it can be, given the greatest of each. */
  public double upper(double one, double other) {
    return adds() ? -Range.sumAtMost(-one, -other) : lower(one, other);
  }
}
