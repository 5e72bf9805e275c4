package io.leeway.model.roster;

import io.leeway.model.query.Matcher;
import io.leeway.model.query.Selector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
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

  public boolean touches(BitSet zones) {
    for (int number : zoneNumbers) {
      if (zones.get(number)) {
        return true;
      }
    }
    return false;
  }

  public int membersOutside(BitSet zones) {
    int outside = 0;
    for (int index = 0; index < zoneNumbers.length; index++) {
      outside += zones.get(zoneNumbers[index]) ? 0 : sizes[index];
    }
    return outside;
  }

  /** The ids of the first few of those. */
  public List<String> namesOutside(BitSet zones, int limit) {
    List<String> names = new ArrayList<>();
    for (int index = 0; index < zoneNumbers.length && names.size() < limit; index++) {
      if (!zones.get(zoneNumbers[index])) {
        Slice slice = slices.get(index);
        for (int i = 0; i < sizes[index] && names.size() < limit; i++) {
          names.add(slice.zone().members().get(slice.positions().get(i)).id());
        }
      }
    }
    return List.copyOf(names);
  }

  public List<Slice> slicesIn(BitSet zones) {
    List<Slice> found = new ArrayList<>();
    for (int index = 0; index < zoneNumbers.length; index++) {
      if (zones.get(zoneNumbers[index])) {
        found.add(slices.get(index));
      }
    }
    return found;
  }

  /** The same selector in another roster. Only the zones that differ are searched. */
  public MemberSet in(Roster other, Selector selector) {
    int[] toSearch = this == NONE ? other.zonesToSearchFor(selector) : other.zonesUnlike(roster);
    Builder changed = new Builder();
    int done = 0;
    for (int number : toSearch) {
      Zone zone = other.zone(number);
      Slice slice = zone == null ? null : pick(zone, selector);
      int index = Arrays.binarySearch(zoneNumbers, number);
      if (slice != null || index >= 0) {
        changed.copy(this, done, index >= 0 ? index : -index - 1);
        changed.add(slice);
        done = index >= 0 ? index + 1 : -index - 1;
      }
      other.progress().onStep();
    }
    if (done == 0 && changed.slices.isEmpty()) {
      return new MemberSet(other, slices, zoneNumbers, sizes, members);
    }
    changed.copy(this, done, zoneNumbers.length);
    return changed.build(other);
  }

  public @Nullable Slice slice(int zoneNumber) {
    int index = Arrays.binarySearch(zoneNumbers, zoneNumber);
    return index < 0 ? null : slices.get(index);
  }

  private static @Nullable Slice pick(Zone zone, Selector selector) {
    // Most selectors ask for one value, which most of thousands of zones do not have.
    for (Matcher matcher : selector.matchers()) {
      String value = matcher.onlyValue();
      if (value != null) {
        Positions having = zone.byValueOf(matcher.label()).get(value);
        if (having == null) {
          return null;
        } else if (selector.matchers().size() == 1) {
          return zone.sliceOf(having);
        }
      }
    }
    BitSet chosen = zone.select(selector);
    return chosen.isEmpty() ? null : zone.sliceOf(Positions.of(chosen));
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

    void copy(MemberSet scope, int from, int to) {
      slices.addAll(scope.slices.subList(from, to));
      zoneNumbers.addElements(zoneNumbers.size(), scope.zoneNumbers, from, to - from);
      sizes.addElements(sizes.size(), scope.sizes, from, to - from);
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
