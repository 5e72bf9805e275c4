package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Sides;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.reduction.PartialAggregate.Peaked;
import io.leeway.model.reduction.Readings;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.roster.Positions;
import org.jspecify.annotations.Nullable;

/**
 * A zone's evidence for one group: the values of those that have one, and why the rest have not.
 * Many terms read one extract, so it keeps what they have asked of it. It is only a view, and is
 * void after the zone's next digest.
 */
public final class GroupEvidence implements Readings {
  private final ZoneEvidence zone;
  private final SourceSet group;
  private final Positions known;
  private final MissingMembers missingMembers;
  private @Nullable Interval sum;
  private @Nullable Peaked highest;
  private @Nullable Peaked lowest;
  private boolean asked;

  GroupEvidence(ZoneEvidence zone, SourceSet group) {
    this.zone = zone;
    this.group = group;
    this.known = group.sources().within(zone.withValues(group.metric()));
    this.missingMembers =
        size() == group.sources().size() ? MissingMembers.NONE : findMissingMembers();
  }

  public MissingMembers missingMembers() {
    return missingMembers;
  }

  @Override
  public int size() {
    return known.size();
  }

  @Override
  public String id(int member) {
    return zone.relaySession().zone().members().get(known.get(member)).id();
  }

  @Override
  public Interval value(int member) {
    return zone.knownValue(known.get(member), group.metric());
  }

  @Override
  public Interval extremes(int member) {
    Interval spiked = zone.extremes(known.get(member), group.metric());
    return spiked == null ? value(member) : spiked;
  }

  @Override
  public Interval sum() {
    if (sum == null) {
      sum = addUp();
    }
    return sum;
  }

  @Override
  public Sides openSides() {
    return zone.isExceeded(group.metric()) ? Readings.super.openSides() : Sides.NONE;
  }

  @Override
  public Peaked furthest(Extreme extreme) {
    if (extreme.direction() > 0) {
      highest = highest == null ? extreme.of(this) : highest;
      return highest;
    }
    lowest = lowest == null ? extreme.of(this) : lowest;
    return lowest;
  }

  ZoneEvidence zone() {
    return zone;
  }

  SourceSet group() {
    return group;
  }

  /** True only the first time. */
  boolean markAsked() {
    boolean first = !asked;
    asked = true;
    return first;
  }

  /** Works out now what was asked of the same group at an earlier instant. */
  void anticipate(GroupEvidence earlier) {
    if (size() > 0 && earlier.sum != null) {
      sum();
    }
    if (size() > 0 && earlier.highest != null) {
      furthest(Reduction.MAX);
    }
    if (size() > 0 && earlier.lowest != null) {
      furthest(Reduction.MIN);
    }
  }

  private MissingMembers findMissingMembers() {
    MissingMembers found = MissingMembers.NONE;
    for (int i = 0; i < group.sources().size(); i++) {
      int source = group.sources().get(i);
      if (!zone.withValues(group.metric()).get(source)) {
        found = found.plus(zone.missingMembersOf(source));
      }
    }
    return found;
  }

  private Interval addUp() {
    long lo = 0;
    long hi = 0;
    for (int member = 0; member < size(); member++) {
      Interval value = value(member);
      lo += value.lo();
      hi += value.hi();
    }
    return zone.sum(group, new Interval(lo, hi), size() == group.sources().size());
  }
}
