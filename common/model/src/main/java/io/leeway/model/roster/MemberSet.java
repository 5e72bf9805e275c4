package io.leeway.model.roster;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The members of a selector in one roster, zone by zone. It knows how many each zone has, and finds
 * out who they are only when asked, since a coordinator seldom needs that of a zone not its own.
 * Any thread may ask for slices.
 */
public final class MemberSet {
  public static final MemberSet NONE =
      new MemberSet(new Selector(List.of()), Roster.EMPTY, new int[0], new int[0]);

  /** The members in one zone. */
  public record Slice(Zone zone, Positions positions) {}

  private final Selector selector;
  private final Roster roster;
  private final int members;

  /** Of the zones that have members, rising. */
  private final int[] zoneNumbers;

  /** By index in {@link #zoneNumbers}, like the next. */
  private final int[] sizes;

  /** Null where none has been asked for. Two threads that race make equal ones. */
  private final @Nullable Slice[] slices;

  /** The results of {@link #countingFor} that differ from this set. Most sets have none. */
  private @Nullable Map<String, MemberSet> byMetric;

  private MemberSet(Selector selector, Roster roster, int[] zoneNumbers, int[] sizes) {
    this.selector = selector;
    this.roster = roster;
    this.zoneNumbers = zoneNumbers;
    this.sizes = sizes;
    this.slices = new Slice[sizes.length];
    this.members = Arrays.stream(sizes).sum();
  }

  public Roster roster() {
    return roster;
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
        return sizes.length;
      }
    };
  }

  /** The numbers, rising, of the zones that have members. */
  public IntList zoneNumbers() {
    return IntList.of(zoneNumbers);
  }

  public int members() {
    return members;
  }

  int membersInZone(int zoneNumber) {
    int index = Arrays.binarySearch(zoneNumbers, zoneNumber);
    return index < 0 ? 0 : sizes[index];
  }

  /** Those that are members of a term. */
  public MemberSet countingFor(Term term) {
    return countingFor(metricOf(term));
  }

  static String metricOf(Term term) {
    return requireNonNullElse(term.metricOfMembers(), MemberMetrics.SERIES);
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

  /** Its slices in the zones that exclude anyone are made here, and so never from the selector. */
  private MemberSet findCounting(String metric) {
    Update update = new Update();
    for (Slice slice : slicesIn(roster.zonesExcluding(metric))) {
      Zone zone = slice.zone();
      update.set(zone.sliceOf(slice.positions().within(zone.countingFor(metric))));
    }
    return update.build(selector, roster);
  }

  public boolean touches(BitSet zones) {
    int end = zones.length();
    for (int index = firstIndexIn(zones);
        index < sizes.length && zoneNumbers[index] < end;
        index++) {
      if (zones.get(zoneNumbers[index])) {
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
      for (Slice slice : set.slices()) {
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
        found.add(sliceAt(index));
      }
    }
    return found;
  }

  public List<Slice> slicesIn(BitSet zones) {
    List<Slice> found = new ArrayList<>();
    int end = zones.length();
    for (int index = firstIndexIn(zones);
        index < zoneNumbers.length && zoneNumbers[index] < end;
        index++) {
      if (zones.get(zoneNumbers[index])) {
        found.add(sliceAt(index));
      }
    }
    return found;
  }

  public @Nullable Slice slice(int zoneNumber) {
    int index = Arrays.binarySearch(zoneNumbers, zoneNumber);
    return index < 0 ? null : sliceAt(index);
  }

  boolean isOf(Selector other) {
    return this != NONE && selector.equals(other);
  }

  Update newUpdate() {
    return new Update();
  }

  private int firstIndexIn(BitSet zones) {
    int first = Arrays.binarySearch(zoneNumbers, zones.nextSetBit(0));
    return first < 0 ? -first - 1 : first;
  }

  private Slice sliceAt(int index) {
    Slice slice = slices[index];
    if (slice == null) {
      Zone zone = requireNonNull(roster.zone(zoneNumbers[index]));
      slice = zone.sliceOf(requireNonNull(zone.select(selector)));
      slices[index] = slice;
    }
    return slice;
  }

  /** Takes a slice that is already made, if it is of this roster's version of its zone. */
  private void keep(@Nullable Slice slice) {
    if (slice != null && slice.zone() == roster.zone(slice.zone().number())) {
      int index = Arrays.binarySearch(zoneNumbers, slice.zone().number());
      if (index >= 0) {
        slices[index] = slice;
      }
    }
  }

  /** Makes a copy of this set in which some zones have other numbers of members. */
  final class Update {
    private final IntList newNumbers = new IntArrayList();
    private final IntList newSizes = new IntArrayList();
    private final List<Slice> newSlices = new ArrayList<>();

    /** The zones before this index have been copied or replaced. */
    private int done;

    /** Like {@link #setSize}, with the members themselves. They may be none. */
    void set(Slice slice) {
      setSize(slice.zone().number(), slice.positions().size());
      newSlices.add(slice);
    }

    /** Call it in order of zone number. */
    void setSize(int zoneNumber, int size) {
      int index = Arrays.binarySearch(zoneNumbers, zoneNumber);
      if (size != (index < 0 ? 0 : sizes[index])) {
        copyUpTo(index >= 0 ? index : -index - 1);
        done += index >= 0 ? 1 : 0;
        if (size > 0) {
          newNumbers.add(zoneNumber);
          newSizes.add(size);
        }
      }
    }

    MemberSet build(Selector same, Roster other) {
      MemberSet built;
      if (done == 0 && newSizes.isEmpty()) {
        built = new MemberSet(same, other, zoneNumbers, sizes);
      } else {
        copyUpTo(sizes.length);
        built = new MemberSet(same, other, newNumbers.toIntArray(), newSizes.toIntArray());
      }
      for (Slice slice : slices) {
        built.keep(slice);
      }
      newSlices.forEach(built::keep);
      return built;
    }

    private void copyUpTo(int end) {
      newNumbers.addElements(newNumbers.size(), zoneNumbers, done, end - done);
      newSizes.addElements(newSizes.size(), sizes, done, end - done);
      done = end;
    }
  }
}
