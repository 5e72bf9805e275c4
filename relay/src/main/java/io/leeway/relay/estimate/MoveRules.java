package io.leeway.relay.estimate;

import io.leeway.link.MovePlan;
import io.leeway.link.MovePlan.Kind;
import io.leeway.protocol.datagram.MoveRule;
import io.leeway.protocol.datagram.MoveRule.Tail;

/** Works out a source's rule from the groups that it is in. */
final class MoveRules {
  /** Deadbands, as shares of the strictest bound. */
  private static final double SUM_DEADBAND = 0.5;

  private static final double EXTREME_DEADBAND = 0.9;

  /** A member matters to a max once it is this share of the bound above the group's level. */
  private static final double THRESHOLD = 1.3;

  private MoveRules() {}

  static MoveRule wanted(TrackedValue value, CommonMove commonMove, double noiseMultiple) {
    double forSums = deadband(value, Kind.SUM, SUM_DEADBAND, noiseMultiple);
    return new MoveRule(
        (float) Math.min(forSums, commonMove.deadband(value, noiseMultiple)),
        tail(value, Kind.MAX, noiseMultiple),
        tail(value, Kind.MIN, noiseMultiple));
  }

  /**
   * How much it matters that a value has one rule and not another: 0 if they let it move equally
   * far, and 1 if one of them has no limit. A threshold that is far away can be out by a good deal.
   */
  static double difference(MoveRule one, MoveRule other, double value) {
    double tails =
        Math.max(
            difference(one.high(), other.high(), value),
            difference(one.low(), other.low(), -value));
    return Math.max(tails, difference(one.deadband(), other.deadband()));
  }

  private static double difference(Tail one, Tail other, double value) {
    if (one.equals(other)) {
      return 0;
    }
    double nearest = Math.min(one.threshold(), other.threshold());
    double gap = Math.abs(one.threshold() - other.threshold());
    double distance = Math.max(nearest - value, value - nearest - gap);
    double room = Math.max(0, distance) + Math.min(one.deadband(), other.deadband());
    return Math.max(difference(room, room + gap), difference(one.deadband(), other.deadband()));
  }

  private static double difference(double one, double other) {
    return one == other ? 0 : 1 - Math.min(one, other) / Math.max(one, other);
  }

  private static Tail tail(TrackedValue value, Kind kind, double noiseMultiple) {
    double threshold = Double.POSITIVE_INFINITY;
    for (GroupFilter filter : value.groups()) {
      MovePlan.Group group = filter.group();
      if (group.kind() == kind) {
        threshold = Math.min(threshold, group.level() + THRESHOLD * group.bound());
      }
    }
    return new Tail(
        (float) threshold, (float) deadband(value, kind, EXTREME_DEADBAND, noiseMultiple));
  }

  /** Wider on a noisy source, whose moves cost the most and are soonest out of date. */
  private static double deadband(
      TrackedValue value, Kind kind, double share, double noiseMultiple) {
    double bound = Double.POSITIVE_INFINITY;
    for (GroupFilter filter : value.groups()) {
      if (filter.group().kind() == kind) {
        bound = Math.min(bound, filter.group().bound());
      }
    }
    return Math.max(share * bound, noiseMultiple * value.noise(kind, bound));
  }
}
