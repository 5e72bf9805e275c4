package io.leeway.relay.estimate;

import io.leeway.model.keyed.Combination;
import io.leeway.protocol.datagram.MoveRule;
import io.leeway.protocol.datagram.MoveRule.Tail;

/**
 * Sizes a source's filter. Its half-width is a share of the strictest bound of the groups that the
 * source is in, or a multiple of the source's noise if that is more. Where a spike begins depends
 * on the bounds alone, so that the budget of estimates cannot cost a notice.
 */
final class MoveRules {
  /** Half-widths, as shares of the strictest bound. */
  private static final double SUM_DEADBAND = 0.5;

  private static final double EXTREME_DEADBAND = 0.9;

  private static final double SPIKE_MARGIN = 1.5;

  /** A rule would hide spikes once its threshold, or its margin, is too high by so many margins. */
  private static final double STALE_THRESHOLD = 0.8;

  private static final double STALE_MARGIN = 0.3;

  private MoveRules() {}

  static MoveRule wanted(
      TrackedValue value, TrackedMetric metric, CommonMove commonMove, double noiseMultiple) {
    double bound = metric.strictest(Combination.SUM).bound(value.position());
    double forSums =
        Math.max(SUM_DEADBAND * bound, noiseMultiple * value.noise(Combination.SUM, bound));
    return new MoveRule(
        (float) Math.min(forSums, commonMove.deadband(value, noiseMultiple)),
        tail(value, metric, Combination.MAX, noiseMultiple),
        tail(value, metric, Combination.MIN, noiseMultiple));
  }

  /**
   * Says how much it matters that a value has one rule and not another: 0 if they let it move
   * equally far, and 1 if one has no limit or would hide a spike. A threshold that is far away can
   * be too low by a good deal.
   */
  static double difference(MoveRule inForce, MoveRule wanted, double value) {
    double tails =
        Math.max(
            difference(inForce.high(), wanted.high(), value),
            difference(inForce.low(), wanted.low(), -value));
    return Math.max(tails, difference(inForce.deadband(), wanted.deadband()));
  }

  private static double difference(Tail inForce, Tail wanted, double value) {
    if (inForce.equals(wanted)) {
      return 0;
    }
    if (inForce.threshold() > wanted.threshold() + STALE_THRESHOLD * wanted.margin()
        || inForce.margin() > (1 + STALE_MARGIN) * wanted.margin()) {
      return 1;
    }
    double nearest = Math.min(inForce.threshold(), wanted.threshold());
    double gap = Math.abs(inForce.threshold() - wanted.threshold());
    double distance = Math.max(nearest - value, value - nearest - gap);
    double room = Math.max(0, distance) + Math.min(inForce.margin(), wanted.margin());
    return Math.max(
        Math.max(difference(room, room + gap), difference(inForce.margin(), wanted.margin())),
        difference(inForce.deadband(), wanted.deadband()));
  }

  private static double difference(double one, double other) {
    return one == other ? 0 : 1 - Math.min(one, other) / Math.max(one, other);
  }

  private static Tail tail(
      TrackedValue value, TrackedMetric metric, Combination kind, double noiseMultiple) {
    StrictestTargets strictest = metric.strictest(kind);
    double bound = strictest.bound(value.position());
    double noticeBound = strictest.noticeBound(value.position());
    double deadband = Math.max(EXTREME_DEADBAND * bound, noiseMultiple * value.noise(kind, bound));
    return new Tail(
        strictest.threshold(value.position()),
        (float) deadband,
        (float) (SPIKE_MARGIN * noticeBound));
  }
}
