package io.leeway.core.evidence;

import io.leeway.core.answer.Absence;
import io.leeway.core.link.Group;
import io.leeway.core.metric.Interval;
import io.leeway.core.reduction.Readings;
import java.util.Objects;

/**
 * A zone's evidence for one group: the values of those that have one, and why the rest have not.
 */
public final class Extract implements Readings {
  private final ZoneEvidence zone;
  private final Group group;
  private final int[] sources;
  private final long[] los;
  private final long[] his;
  private final Interval sum;
  private int size;
  private Absence absence = Absence.NONE;

  Extract(ZoneEvidence zone, Group group) {
    this.zone = zone;
    this.group = group;
    this.sources = new int[group.sources().size()];
    this.los = new long[sources.length];
    this.his = new long[sources.length];
    for (int i = 0; i < sources.length; i++) {
      int source = group.sources().get(i);
      Interval value = zone.value(source, group.metric());
      if (value == null) {
        absence = absence.plus(zone.absenceOf(source));
      } else {
        sources[size] = source;
        los[size] = value.lo();
        his[size++] = value.hi();
      }
    }
    this.sum = addUp();
  }

  public Absence absence() {
    return absence;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public String id(int member) {
    return zone.mirror().zone().members().get(sources[member]).id();
  }

  @Override
  public Interval value(int member) {
    return new Interval(los[member], his[member]);
  }

  @Override
  public Interval extremes(int member) {
    return Objects.requireNonNullElse(
        zone.extremes(sources[member], group.metric()), value(member));
  }

  @Override
  public Interval sum() {
    return sum;
  }

  private Interval addUp() {
    long lo = 0;
    long hi = 0;
    for (int member = 0; member < size; member++) {
      lo += los[member];
      hi += his[member];
    }
    return zone.sum(group, new Interval(lo, hi), size == sources.length);
  }
}
