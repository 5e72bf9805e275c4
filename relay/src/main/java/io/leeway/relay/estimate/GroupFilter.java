package io.leeway.relay.estimate;

import io.leeway.link.MovePlan;
import io.leeway.link.MovePlan.Kind;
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

  private final List<TrackedValue> members;
  private MovePlan.Group group;
  private double noiseMultiple;

  GroupFilter(MovePlan.Group group, List<TrackedValue> members, double noiseMultiple) {
    this.group = group;
    this.members = members;
    this.noiseMultiple = noiseMultiple;
  }

  /** Takes a later plan for the same members. */
  void follow(MovePlan.Group next, double nextNoiseMultiple) {
    group = next;
    noiseMultiple = nextNoiseMultiple;
  }

  MovePlan.Group group() {
    return group;
  }

  /** The member to pass on next, or null if the value that the coordinator has is near enough. */
  @Nullable TrackedValue nextToPassOn(long beatUs) {
    return group.kind() == Kind.SUM ? largestChange(beatUs) : staleLeader();
  }

  private @Nullable TrackedValue largestChange(long beatUs) {
    double error = 0;
    for (TrackedValue member : members) {
      error += member.changeWithheld(beatUs);
    }
    if (!(Math.abs(error) > SUM_TOLERANCE * group.bound())) {
      return null;
    }
    TrackedValue largest = null;
    double most = 0;
    for (TrackedValue member : members) {
      double towards = Math.signum(error) * member.changeWithheld(beatUs);
      if (towards > most) {
        largest = member;
        most = towards;
      }
    }
    return largest;
  }

  /** Values under the group's floor cannot be its query's max, and are all alike. */
  private @Nullable TrackedValue staleLeader() {
    TrackedValue leader = null;
    TrackedValue believedLeader = null;
    double highest = group.floor();
    double highestBelieved = group.floor();
    for (TrackedValue member : members) {
      if (group.kind().oriented(member.heard()) > highest) {
        leader = member;
        highest = group.kind().oriented(member.heard());
      }
      if (group.kind().oriented(member.passedOn()) > highestBelieved) {
        believedLeader = member;
        highestBelieved = group.kind().oriented(member.passedOn());
      }
    }
    TrackedValue stale = highest > highestBelieved ? leader : believedLeader;
    boolean tooFar = Math.abs(highest - highestBelieved) > EXTREME_TOLERANCE * group.bound();
    return stale != null && tooFar && !isMereNoise(stale) ? stale : null;
  }

  private boolean isMereNoise(TrackedValue member) {
    return Math.abs(member.heard() - member.passedOn())
        <= noiseMultiple * member.noise(group.kind(), group.bound());
  }
}
