package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.leeway.coordinator.answer.Absence;
import io.leeway.link.evidence.GroupExtreme;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Sides;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.reduction.PartialAggregate.Peaked;
import io.leeway.model.reduction.Readings;
import io.leeway.model.roster.Positions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A zone's evidence for one group: the values of those that have one, and why the rest have not.
 */
public final class GroupEvidence implements Readings {
  private final ZoneEvidence zone;
  private final SourceSet group;

  /** The members that have values. */
  private final Positions known;

  private final List<Absence> absences;
  private final Sides openSides;

  // Many terms read one group, so these are worked out once.
  private @Nullable Interval sum;
  private @Nullable List<Interval> unordered;
  private final @Nullable Peaked[] furthest = new Peaked[2];

  GroupEvidence(ZoneEvidence zone, SourceSet group) {
    this.zone = zone;
    this.group = group;
    this.known = zone.known(group);
    this.absences = known.size() == group.sources().size() ? List.of() : zone.explainAbsent(group);
    this.openSides = zone.openSides(group);
  }

  /** The relay has vouched for the sum more sharply than the values add up. */
  void keepSum(Interval kept) {
    sum = kept;
  }

  /** Likewise, for the max or the min. */
  void keepFurthest(Extreme extreme, Peaked kept) {
    furthest[sideOf(extreme)] = kept;
  }

  /** The members that have no value, by their positions in the session. */
  List<Absence> absences() {
    return absences;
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
    return requireNonNull(zone.value(known.get(member), group.metric()));
  }

  @Override
  public List<Interval> unordered() {
    if (unordered == null) {
      unordered = requireNonNullElseGet(zone.ranked(group), Readings.super::unordered);
    }
    return unordered;
  }

  @Override
  public Interval extremes(int member) {
    return zone.extremes(known.get(member), group.metric());
  }

  @Override
  public Interval sum() {
    if (sum == null) {
      sum = zone.sum(group);
    }
    return sum;
  }

  @Override
  public Sides openSides() {
    return openSides;
  }

  @Override
  public Peaked furthest(Extreme extreme) {
    int side = sideOf(extreme);
    if (furthest[side] == null) {
      furthest[side] = zone.furthest(new GroupExtreme(group, extreme));
    }
    return requireNonNull(furthest[side]);
  }

  private static int sideOf(Extreme extreme) {
    return extreme.direction() > 0 ? 1 : 0;
  }
}
