package io.leeway.relay.estimate;

import io.leeway.link.evidence.Target;
import io.leeway.model.keyed.Combination;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what the coordinator believes of a group's sum, max or min near what the relay has heard.
 * Many moves need not be passed on: a rival's rise that stays under the leader, or one that another
 * member's fall cancels.
 */
final class GroupFilter {
  /** How far the two may differ, as a share of the bound. */
  private static final double SUM_TOLERANCE = 0.6;

  private static final double EXTREME_TOLERANCE = 0.8;

  private final Combination kind;
  private final List<TrackedValue> members;
  private final TrackedMetric metric;
  private final int[] positions;
  private Target target;

  GroupFilter(Combination kind, TrackedMetric metric, List<TrackedValue> members, Target target) {
    this.metric = metric;
    this.positions = members.stream().mapToInt(TrackedValue::position).toArray();
    this.kind = kind;
    this.members = members;
    this.target = target;
    members.forEach(member -> member.groups().add(this));
  }

  void aimAt(Target next) {
    target = next;
  }

  void addTargetToMembers() {
    metric.strictest(kind).add(target, positions);
  }

  /** Takes it out of its members' groups. */
  void close() {
    members.forEach(member -> member.groups().remove(this));
  }

  Combination kind() {
    return kind;
  }

  int metric() {
    return metric.number();
  }

  Target target() {
    return target;
  }

  /** The member to pass on next, or null if the value that the coordinator has is near enough. */
  @Nullable TrackedValue nextToPassOn(long beatUs, double noiseMultiple) {
    if (!target.hasEstimates()) {
      return null;
    }
    return kind == Combination.SUM ? largestChange(beatUs) : staleLeader(noiseMultiple);
  }

  private @Nullable TrackedValue largestChange(long beatUs) {
    double error = 0;
    for (int position : positions) {
      error += metric.changeWithheld(position, beatUs);
    }
    if (!(Math.abs(error) > SUM_TOLERANCE * target.bound())) {
      return null;
    }
    TrackedValue largest = null;
    double most = 0;
    for (int position : positions) {
      double towards = Math.signum(error) * metric.changeWithheld(position, beatUs);
      if (towards > most) {
        largest = metric.value(position);
        most = towards;
      }
    }
    return largest;
  }

  /** Values under the group's floor cannot be its query's max, and are all alike. */
  private @Nullable TrackedValue staleLeader(double noiseMultiple) {
    int direction = kind.direction();
    TrackedValue leader = null;
    TrackedValue believedLeader = null;
    double highest = target.floor();
    double highestBelieved = target.floor();
    for (int position : positions) {
      if (direction * metric.heard(position) > highest) {
        leader = metric.value(position);
        highest = direction * metric.heard(position);
      }
      if (direction * metric.passedOn(position) > highestBelieved) {
        believedLeader = metric.value(position);
        highestBelieved = direction * metric.passedOn(position);
      }
    }
    TrackedValue stale = highest > highestBelieved ? leader : believedLeader;
    boolean tooFar = Math.abs(highest - highestBelieved) > EXTREME_TOLERANCE * target.bound();
    return stale != null && tooFar && !isMereNoise(stale, noiseMultiple) ? stale : null;
  }

  private boolean isMereNoise(TrackedValue member, double noiseMultiple) {
    return Math.abs(member.heard() - member.passedOn())
        <= noiseMultiple * member.noise(kind, target.bound());
  }
}
