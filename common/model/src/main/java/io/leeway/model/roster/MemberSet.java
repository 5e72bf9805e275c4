package io.leeway.model.roster;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members of a selector in one roster, zone by zone. It knows how many each zone has, and finds
 * out who they are only when asked, since a coordinator seldom needs that of a zone not its own.
 * Any thread may ask for slices.
 */
public final class MemberSet {
  public static final MemberSet NONE =
      new MemberSet(new Census(new Selector(List.of()), null, 0), Roster.EMPTY);

  /** The members in one zone. */
  public record Slice(Zone zone, Positions positions) {}

  private final Census census;
  private final Roster roster;

  MemberSet(Census census, Roster roster) {
    this.census = census;
    this.roster = roster;
  }

  public Roster roster() {
    return roster;
  }

  /** Returns an object that two sets share only if they have the same members in each zone. */
  public Object edition() {
    return census;
  }

  /** In order of zone number, and none empty. Each is found when it is first read. */
  public List<Slice> slices() {
    return new AbstractList<>() {
      @Override
      public Slice get(int index) {
        return sliceAt(index);
      }

      @Override
      public int size() {
        return census.zones();
      }
    };
  }

  /** The numbers, rising, of the zones that have members. */
  public IntList zoneNumbers() {
    return census.zoneNumbers();
  }

  public int members() {
    return census.members();
  }

  /** Those that are members of a term. */
  public MemberSet countingFor(Term term) {
    return countingFor(metricOf(term));
  }

  /** Returns the metric that a term's members must be able to have. */
  public static String metricOf(Term term) {
    return requireNonNullElse(term.metricOfMembers(), MemberMetrics.SERIES);
  }

  /** Those that have a metric, and are not in maintenance. */
  public MemberSet countingFor(String metric) {
    Census counting =
        roster.zonesExcluding(metric).isEmpty() ? census : census.countingFor(metric, roster);
    return counting == census ? this : new MemberSet(counting, roster);
  }

  public boolean touches(BitSet zones) {
    int end = zones.length();
    for (int index = firstIndexIn(zones);
        index < census.zones() && census.numberAt(index) < end;
        index++) {
      if (zones.get(census.numberAt(index))) {
        return true;
      }
    }
    return false;
  }

  /** How many are members of any of these sets of one roster. */
  public static int countInAny(List<MemberSet> sets) {
    MemberSet first = sets.get(0);
    if (sets.stream().allMatch(set -> set.census == first.census)) {
      return first.members();
    }
    Map<Zone, BitSet> byZone = new IdentityHashMap<>();
    for (MemberSet set : sets) {
      for (Slice slice : set.slices()) {
        slice.positions().addTo(byZone.computeIfAbsent(slice.zone(), zone -> new BitSet()));
      }
    }
    return byZone.values().stream().mapToInt(BitSet::cardinality).sum();
  }

  /** How many of the members are in these zones. */
  public int membersIn(BitSet zones) {
    int inside = 0;
    int end = zones.length();
    for (int index = firstIndexIn(zones);
        index < census.zones() && census.numberAt(index) < end;
        index++) {
      inside += zones.get(census.numberAt(index)) ? census.sizeAt(index) : 0;
    }
    return inside;
  }

  public List<Slice> slicesIn(BitSet zones) {
    List<Slice> found = new ArrayList<>();
    int end = zones.length();
    for (int index = firstIndexIn(zones);
        index < census.zones() && census.numberAt(index) < end;
        index++) {
      if (zones.get(census.numberAt(index))) {
        found.add(sliceAt(index));
      }
    }
    return found;
  }

  /** Returns whether any of some positions in a zone has a member. */
  public boolean includesAny(int zoneNumber, BitSet positions) {
    int index = census.indexOf(zoneNumber);
    return index >= 0
        && census.includesAny(index, requireNonNull(roster.zone(zoneNumber)), positions);
  }

  /** Returns the same slices, of which each is found only when it is reached. */
  public Stream<Slice> findSlicesIn(BitSet zones) {
    return IntStream.range(0, census.zones())
        .filter(index -> zones.get(census.numberAt(index)))
        .mapToObj(this::sliceAt);
  }

  public @Nullable Slice slice(int zoneNumber) {
    int index = census.indexOf(zoneNumber);
    return index < 0 ? null : sliceAt(index);
  }

  boolean isOf(Selector other) {
    return this != NONE && census.selector().equals(other);
  }

  Census census() {
    return census;
  }

  private int firstIndexIn(BitSet zones) {
    int first = census.indexOf(zones.nextSetBit(0));
    return first < 0 ? -first - 1 : first;
  }

  private Slice sliceAt(int index) {
    Zone zone = requireNonNull(roster.zone(census.numberAt(index)));
    return new Slice(zone, census.positionsAt(index, zone));
  }
}
