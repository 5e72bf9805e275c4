package io.leeway.model.roster;

import static java.util.Objects.requireNonNull;

import io.leeway.model.query.Selector;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How many members a selector has in each zone, and in which slots. Servers keep their slots, so a
 * census holds for every roster until one of its own members changes.
 */
final class Census {
  /**
   * Stands in {@link #byMetric} for the census itself, which its successors must not keep alive.
   */
  private static final Census SAME = new Census(new Selector(List.of()), null, 0);

  private static final int FEW_SERVERS = 4;

  private final Selector selector;

  /** The metric that the members have, or null if all that the selector picks are members. */
  private final @Nullable String metric;

  /* The first so many entries of the arrays are the zones that have members, by rising number. */
  private int zones;
  private final int[] numbers;
  private final int[] sizes;

  /** An entry is null until it is asked for. Two threads that race make equal ones. */
  private final @Nullable Positions[] positions;

  private int members;

  /** The results of {@link #countingFor}. */
  private Map<String, Census> byMetric = Map.of();

  /* The same results of the census before this one, and what has changed since. */
  private Map<String, Census> earlierByMetric = Map.of();
  private List<SlotChange> changesSince = List.of();

  /** Starts empty, with room for so many zones. */
  Census(Selector selector, @Nullable String metric, int room) {
    this.selector = selector;
    this.metric = metric;
    this.numbers = new int[room];
    this.sizes = new int[room];
    this.positions = new Positions[room];
  }

  Selector selector() {
    return selector;
  }

  int members() {
    return members;
  }

  int zones() {
    return zones;
  }

  IntList zoneNumbers() {
    return new IntImmutableList(numbers).subList(0, zones);
  }

  int numberAt(int index) {
    return numbers[index];
  }

  int sizeAt(int index) {
    return sizes[index];
  }

  /** Finds a zone, and answers as {@link Arrays#binarySearch} does. */
  int indexOf(int number) {
    return Arrays.binarySearch(numbers, 0, zones, number);
  }

  /** Takes the zone at this index, from any roster for which the census holds. */
  Positions positionsAt(int index, Zone zone) {
    Positions known = positions[index];
    if (known == null) {
      Positions selected = requireNonNull(zone.select(selector));
      known = zone.intern(metric == null ? selected : selected.within(zone.countingFor(metric)));
      positions[index] = known;
    }
    return known;
  }

  /** Tests a few servers one by one, since finding all of a zone's members may index the zone. */
  boolean includesAny(int index, Zone zone, BitSet some) {
    if (positions[index] != null
        || some.cardinality() > FEW_SERVERS
        || selector.matchers().stream().anyMatch(matcher -> matcher.instructions() > 0)) {
      return positionsAt(index, zone).anyIn(some);
    }
    for (int position = some.nextSetBit(0);
        position >= 0;
        position = some.nextSetBit(position + 1)) {
      Member member = zone.occupant(position);
      if (member != null
          && member.isSelectedBy(selector)
          && (metric == null || zone.countingFor(metric).get(position))) {
        return true;
      }
    }
    return false;
  }

  /** Adds the next zone to a census that is being made, unless it has no members. */
  void append(int number, int size, @Nullable Positions known) {
    if (size > 0) {
      numbers[zones] = number;
      sizes[zones] = size;
      positions[zones++] = known;
      members += size;
    }
  }

  /** Returns a copy that takes no more room than it needs. */
  Census trimmed() {
    if (zones == numbers.length) {
      return this;
    }
    Census trimmed = new Census(selector, metric, zones);
    trimmed.copy(this, 0, zones);
    trimmed.members = members;
    return trimmed;
  }

  /**
   * Returns the census of a roster in which these of its members have changed.
   *
   * @param anyVersion of the roster, which serves only to share equal positions among selectors
   */
  Census after(List<SlotChange> changes, Roster anyVersion) {
    if (changes.isEmpty()) {
      return this;
    }
    Census next = new Census(selector, metric, zones + countZones(changes));
    next.members = members;
    int copied = 0;
    for (int from = 0, to = 0; from < changes.size(); from = to) {
      int number = changes.get(from).zone();
      int gain = 0;
      for (; to < changes.size() && changes.get(to).zone() == number; to++) {
        gain += changes.get(to).gain();
      }
      int index = Arrays.binarySearch(numbers, copied, zones, number);
      next.copy(this, copied, index < 0 ? -index - 1 : index);
      copied = index < 0 ? -index - 1 : index + 1;
      int size = index < 0 ? 0 : sizes[index];
      Positions known = index < 0 ? null : positions[index];
      if (known != null && size + gain > 0) {
        Zone zone = anyVersion.zone(number);
        known = known.after(changes.subList(from, to));
        known = zone == null ? known : zone.intern(known);
      }
      next.members -= size;
      next.append(number, size + gain, known);
    }
    next.copy(this, copied, zones);
    if (!byMetric.isEmpty()) {
      next.earlierByMetric = byMetric;
      next.changesSince = changes;
    }
    return next;
  }

  /** Takes changes that are in the order of their zones. */
  private static int countZones(List<SlotChange> changes) {
    int count = 0;
    for (int at = 0; at < changes.size(); at++) {
      count += at == 0 || changes.get(at).zone() != changes.get(at - 1).zone() ? 1 : 0;
    }
    return count;
  }

  /** Returns the census of those members that have a metric, and are not in maintenance. */
  Census countingFor(String wanted, Roster roster) {
    Census counting = byMetric.get(wanted);
    if (counting == null) {
      Census earlier = earlierByMetric.get(wanted);
      List<SlotChange> changes =
          changesSince.stream().filter(change -> change.countsFor(wanted)).toList();
      if (earlier == null || (earlier == SAME && changes.size() < changesSince.size())) {
        counting = searchFor(wanted, roster);
      } else {
        counting = earlier == SAME ? SAME : earlier.after(changes, roster);
      }
      byMetric = byMetric.isEmpty() ? new HashMap<>() : byMetric;
      byMetric.put(wanted, counting);
    }
    return counting == SAME ? this : counting;
  }

  private Census searchFor(String wanted, Roster roster) {
    BitSet excluding = roster.zonesExcluding(wanted);
    Census counting = new Census(selector, wanted, zones);
    for (int index = 0; index < zones; index++) {
      if (excluding.get(numbers[index])) {
        Zone zone = roster.zones().get(numbers[index]);
        Positions some = zone.intern(positionsAt(index, zone).within(zone.countingFor(wanted)));
        counting.append(numbers[index], some.size(), some);
      } else {
        counting.append(numbers[index], sizes[index], positions[index]);
      }
    }
    return counting.members == members ? SAME : counting;
  }

  /** Appends some zones of another census, and leaves the count of members to the caller. */
  private void copy(Census other, int from, int to) {
    System.arraycopy(other.numbers, from, numbers, zones, to - from);
    System.arraycopy(other.sizes, from, sizes, zones, to - from);
    System.arraycopy(other.positions, from, positions, zones, to - from);
    zones += to - from;
  }
}
