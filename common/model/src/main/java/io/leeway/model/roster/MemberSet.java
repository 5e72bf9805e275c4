package io.leeway.model.roster;

import io.leeway.model.query.Term;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The members of a selector in one roster, zone by zone. */
public final class MemberSet {
  public static final MemberSet NONE = new Builder().build(Roster.EMPTY);

  /** The members in one zone. */
  public record Slice(Zone zone, Positions positions) {}

  private final Roster roster;
  private final List<Slice> slices;
  private final int members;

  /** Of each slice, so that a coordinator finds its own without visiting everyone else's. */
  private final int[] zoneNumbers;

  /** Of each slice too, so that the members of many zones are counted without visiting any. */
  private final int[] sizes;

  /** The results of {@link #countingFor} that differ from this set. Most sets have none. */
  private @Nullable Map<String, MemberSet> byMetric;

  private MemberSet(
      Roster roster, List<Slice> slices, int[] zoneNumbers, int[] sizes, int members) {
    this.roster = roster;
    this.slices = slices;
    this.zoneNumbers = zoneNumbers;
    this.sizes = sizes;
    this.members = members;
  }

  public Roster roster() {
    return roster;
  }

  /** In order of zone number, and none empty. */
  public List<Slice> slices() {
    return Collections.unmodifiableList(slices);
  }

  public int members() {
    return members;
  }

  /** Those that are members of a term. Any source may have any series. */
  public MemberSet countingFor(Term term) {
    return countingFor(term.isOfGauge() ? term.metric() : MemberMetrics.SERIES);
  }

  /** Those that have a metric, and are not in maintenance. */
  public MemberSet countingFor(String metric) {
    if (!touches(roster.zonesExcluding(metric))) {
      return this;
    }
    if (byMetric == null) {
      byMetric = new HashMap<>();
    }
    return byMetric.computeIfAbsent(metric, this::findCounting);
  }

  private MemberSet findCounting(String metric) {
    Update update = new Update();
    for (Slice slice : slicesIn(roster.zonesExcluding(metric))) {
      Zone zone = slice.zone();
      Positions counting = slice.positions().within(zone.countingFor(metric));
      update.replace(zone.number(), counting.size() == 0 ? null : zone.sliceOf(counting));
    }
    return update.build(roster);
  }

  public boolean touches(BitSet zones) {
    for (int number : zoneNumbers) {
      if (zones.get(number)) {
        return true;
      }
    }
    return false;
  }

  /** How many are members of any of these sets of one roster. */
  public static int countInAny(List<MemberSet> sets) {
    MemberSet first = sets.get(0);
    if (sets.stream().allMatch(set -> set == first)) {
      return first.members;
    }
    Map<Zone, BitSet> byZone = new IdentityHashMap<>();
    for (MemberSet set : sets) {
      for (Slice slice : set.slices) {
        slice.positions().addTo(byZone.computeIfAbsent(slice.zone(), zone -> new BitSet()));
      }
    }
    return byZone.values().stream().mapToInt(BitSet::cardinality).sum();
  }

  /** How many of the members are in these zones. */
  public int membersIn(BitSet zones) {
    int inside = 0;
    for (int index = 0; index < zoneNumbers.length; index++) {
      inside += zones.get(zoneNumbers[index]) ? sizes[index] : 0;
    }
    return inside;
  }

  public List<Slice> slicesOutside(BitSet zones) {
    List<Slice> found = new ArrayList<>();
    for (int index = 0; index < zoneNumbers.length; index++) {
      if (!zones.get(zoneNumbers[index])) {
        found.add(slices.get(index));
      }
    }
    return found;
  }

  public List<Slice> slicesIn(BitSet zones) {
    List<Slice> found = new ArrayList<>();
    int first = Arrays.binarySearch(zoneNumbers, zones.nextSetBit(0));
    int end = zones.length();
    for (int index = first < 0 ? -first - 1 : first;
        index < zoneNumbers.length && zoneNumbers[index] < end;
        index++) {
      if (zones.get(zoneNumbers[index])) {
        found.add(slices.get(index));
      }
    }
    return found;
  }

  Update newUpdate() {
    return new Update();
  }

  public @Nullable Slice slice(int zoneNumber) {
    int index = Arrays.binarySearch(zoneNumbers, zoneNumber);
    return index < 0 ? null : slices.get(index);
  }

  /** Makes a copy of this set in which some zones have other members. */
  final class Update {
    private final Builder changed = new Builder();

    /** The slices before this index have been copied or replaced. */
    private int done;

    /** Call it in order of zone number, with null for a zone that has no members. */
    void replace(int zoneNumber, @Nullable Slice slice) {
      int index = Arrays.binarySearch(zoneNumbers, zoneNumber);
      if (slice != null || index >= 0) {
        changed.copy(MemberSet.this, done, index >= 0 ? index : -index - 1);
        changed.add(slice);
        done = index >= 0 ? index + 1 : -index - 1;
      }
    }

    MemberSet build(Roster other) {
      if (done == 0 && changed.slices.isEmpty()) {
        return new MemberSet(other, slices, zoneNumbers, sizes, members);
      }
      changed.copy(MemberSet.this, done, zoneNumbers.length);
      return changed.build(other);
    }
  }

  /** Takes slices in order of zone number. Those that it copies, it does not visit. */
  private static final class Builder {
    final List<Slice> slices = new ArrayList<>();
    final IntList zoneNumbers = new IntArrayList();
    final IntList sizes = new IntArrayList();

    void add(@Nullable Slice slice) {
      if (slice != null) {
        slices.add(slice);
        zoneNumbers.add(slice.zone().number());
        sizes.add(slice.positions().size());
      }
    }

    void copy(MemberSet source, int from, int to) {
      slices.addAll(source.slices.subList(from, to));
      zoneNumbers.addElements(zoneNumbers.size(), source.zoneNumbers, from, to - from);
      sizes.addElements(sizes.size(), source.sizes, from, to - from);
    }

    MemberSet build(Roster roster) {
      int[] counts = sizes.toIntArray();
      return new MemberSet(
          roster,
          new ArrayList<>(slices),
          zoneNumbers.toIntArray(),
          counts,
          Arrays.stream(counts).sum());
    }
  }
}
