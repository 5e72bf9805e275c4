package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Absence;
import io.leeway.link.evidence.GroupExtreme;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Sides;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.reduction.PartialAggregate.Peaked;
import io.leeway.model.reduction.Readings;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A zone's evidence for one group: the values of those that have one, and why the rest have not.
 */
public final class GroupEvidence implements Readings {
  private final ZoneEvidence zone;
  private final SourceSet group;

  /** The positions of the members that have values, in the first {@code size} places. */
  private final int[] known;

  private int size;
  private final List<Absence> absences;
  private Sides openSides = Sides.NONE;

  // Many terms read one group, so these are worked out once.
  private @Nullable Interval sum;
  private final @Nullable Peaked[] furthest = new Peaked[2];

  GroupEvidence(ZoneEvidence zone, SourceSet group) {
    this.zone = zone;
    this.group = group;
    this.known = new int[group.sources().size()];
    BitSet absent = new BitSet();
    for (int i = 0; i < known.length; i++) {
      int source = group.sources().get(i);
      Interval value = zone.value(source, group.metric());
      if (value == null) {
        absent.set(source);
      } else {
        known[size++] = source;
        openSides = openSides.or(Sides.openIn(value));
      }
    }
    this.absences = absent.isEmpty() ? List.of() : zone.explain(absent);
  }

  /** The members that have no value, by their positions in the session. */
  List<Absence> absences() {
    return absences;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public String id(int member) {
    return zone.relaySession().zone().members().get(known[member]).id();
  }

  @Override
  public Interval value(int member) {
    return requireNonNull(zone.value(known[member], group.metric()));
  }

  @Override
  public List<Interval> unordered() {
    List<Interval> ranked = zone.ranked(group);
    return ranked == null ? Readings.super.unordered() : ranked;
  }

  @Override
  public Interval extremes(int member) {
    return zone.extremes(known[member], group.metric());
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
    int side = extreme.direction() > 0 ? 1 : 0;
    if (furthest[side] == null) {
      furthest[side] = zone.sharpen(new GroupExtreme(group, extreme), extreme.of(this));
    }
    return requireNonNull(furthest[side]);
  }
}
