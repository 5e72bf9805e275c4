package io.leeway.link.evidence;

import io.leeway.model.metric.Interval;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.roster.Positions;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One metric in one zone: an interval for each source whose value is known. A source is in dozens
 * of groups, so the intervals are kept in flat arrays, which stay in the processor's cache.
 *
 * <p>What is calculated of a group leaves out the members whose values are not known.
 */
public final class ZoneValues {
  private final boolean[] known;

  // Zero where the value is not known.
  private final long[] lows;
  private final long[] highs;

  private int knownCount;

  public ZoneValues(int sources) {
    this.known = new boolean[sources];
    this.lows = new long[sources];
    this.highs = new long[sources];
  }

  public boolean isKnown(int source) {
    return known[source];
  }

  public @Nullable Interval get(int source) {
    return known[source] ? new Interval(lows[source], highs[source]) : null;
  }

  /** The lower end of a value that is known. */
  public long lo(int source) {
    return lows[source];
  }

  /** Its upper end. */
  public long hi(int source) {
    return highs[source];
  }

  public void set(int source, Interval value) {
    knownCount += known[source] ? 0 : 1;
    known[source] = true;
    lows[source] = value.lo();
    highs[source] = value.hi();
  }

  /** How many of the zone's values are known. It never falls. */
  int knownCount() {
    return knownCount;
  }

  /** The members whose values are known. */
  public Positions knownAmong(Positions group) {
    return knownCount == known.length ? group : group.where(this::isKnown);
  }

  public List<Interval> listOf(Positions group) {
    return group.stream().mapToObj(this::get).filter(Objects::nonNull).toList();
  }

  public Interval sumOf(Positions group) {
    long lo = 0;
    long hi = 0;
    for (int i = 0; i < group.size(); i++) {
      lo += lows[group.get(i)];
      hi += highs[group.get(i)];
    }
    return new Interval(lo, hi);
  }

  /** Where their max or min is; null if no member's value is known. */
  public @Nullable Interval extremeOf(Positions group, Extreme extreme) {
    Positions members = knownAmong(group);
    if (members.size() == 0) {
      return null;
    }
    long lo = lows[members.get(0)];
    long hi = highs[members.get(0)];
    for (int i = 1; i < members.size(); i++) {
      lo = extreme.further(lo, lows[members.get(i)]);
      hi = extreme.further(hi, highs[members.get(i)]);
    }
    return new Interval(lo, hi);
  }

  /** The least interval that holds every member's, and zero. */
  public Interval hullWithZero(Positions group) {
    long lo = 0;
    long hi = 0;
    for (int i = 0; i < group.size(); i++) {
      lo = Math.min(lo, lows[group.get(i)]);
      hi = Math.max(hi, highs[group.get(i)]);
    }
    return new Interval(lo, hi);
  }
}
