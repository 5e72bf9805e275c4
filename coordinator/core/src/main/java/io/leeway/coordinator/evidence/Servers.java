package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Some servers, as their positions by the numbers of their zones. The sets are never changed. */
public record Servers(Map<Integer, BitSet> byZone) {
  public static final Servers NONE = new Servers(Map.of());

  /** Returns the missing members whose reasons pass a test. */
  public static Servers of(MissingMembers missing, Predicate<Reason> test) {
    return ofParts(missing, part -> test.test(part.reason()));
  }

  static Servers ofParts(MissingMembers missing, Predicate<MissingMembers.Part> test) {
    Map<Integer, BitSet> byZone = new HashMap<>();
    for (MissingMembers.Part part : missing.parts()) {
      if (test.test(part) && part.sources().size() > 0) {
        part.sources().addTo(byZone.computeIfAbsent(part.zone().number(), first -> new BitSet()));
      }
    }
    return new Servers(byZone);
  }

  /** Returns the servers that are in maintenance. */
  static Servers restingIn(Roster roster) {
    Map<Integer, BitSet> byZone = new HashMap<>();
    for (Zone zone : roster.zones()) {
      for (String id : zone.maintenance().keySet()) {
        byZone.computeIfAbsent(zone.number(), first -> new BitSet()).set(zone.positionOf(id));
      }
    }
    return new Servers(byZone);
  }

  /** Returns every server of a roster, with an entry even for a zone that is empty. */
  static Servers allIn(Roster roster) {
    Map<Integer, BitSet> byZone = new HashMap<>();
    roster.zones().forEach(zone -> byZone.put(zone.number(), zone.occupied()));
    return new Servers(byZone);
  }

  /**
   * Returns the missing members that are new to {@linkplain #allIn a roster}: those that have
   * enrolled in its zones since, and the runs that are in no roster yet.
   *
   * @param known the ids of servers that are not new, wherever they now are
   */
  Servers joinedBy(MissingMembers missing, Supplier<Set<String>> known) {
    Set<String> ids = null;
    Map<Integer, BitSet> joined = new HashMap<>();
    for (MissingMembers.Part part : missing.parts()) {
      int zone = part.zone().number();
      boolean mayBeNew = byZone.containsKey(zone) != part.zone().isOfUnenrolled();
      for (int place = 0; mayBeNew && place < part.sources().size(); place++) {
        int position = part.sources().get(place);
        if (contains(zone, position)) {
          continue;
        }
        ids = ids == null ? known.get() : ids;
        if (!ids.contains(part.id(place))) {
          joined.computeIfAbsent(zone, first -> new BitSet()).set(position);
        }
      }
    }
    return new Servers(joined);
  }

  /** Returns the ids of those that are among some missing members. */
  Set<String> idsIn(MissingMembers missing) {
    Set<String> ids = new HashSet<>();
    for (MissingMembers.Part part : missing.parts()) {
      for (int place = 0; place < part.sources().size(); place++) {
        if (contains(part.zone().number(), part.sources().get(place))) {
          ids.add(part.id(place));
        }
      }
    }
    return ids;
  }

  boolean contains(int zone, int position) {
    BitSet positions = byZone.get(zone);
    return positions != null && positions.get(position);
  }

  Servers with(Servers others) {
    if (isEmpty() || others.isEmpty()) {
      return isEmpty() ? others : this;
    }
    Map<Integer, BitSet> both = new HashMap<>(byZone);
    others.byZone.forEach(
        (zone, positions) -> {
          BitSet all = (BitSet) positions.clone();
          all.or(byZone.getOrDefault(zone, positions));
          both.put(zone, all);
        });
    return new Servers(both);
  }

  public boolean isEmpty() {
    return byZone.isEmpty();
  }

  /** Returns all but so many, which are the first by zone and position. */
  Servers butFirst(int count) {
    Map<Integer, BitSet> rest = new HashMap<>();
    int skipped = 0;
    for (Map.Entry<Integer, BitSet> zone : new TreeMap<>(byZone).entrySet()) {
      for (int position : zone.getValue().stream().toArray()) {
        if (skipped++ >= count) {
          rest.computeIfAbsent(zone.getKey(), first -> new BitSet()).set(position);
        }
      }
    }
    return new Servers(rest);
  }

  int count() {
    return byZone.values().stream().mapToInt(BitSet::cardinality).sum();
  }

  public Servers within(Servers others) {
    return without(without(others));
  }

  public Servers without(Servers others) {
    Map<Integer, BitSet> left = new HashMap<>();
    byZone.forEach(
        (zone, positions) -> {
          BitSet kept = (BitSet) positions.clone();
          kept.andNot(others.byZone.getOrDefault(zone, new BitSet()));
          if (!kept.isEmpty()) {
            left.put(zone, kept);
          }
        });
    return left.isEmpty() ? NONE : new Servers(left);
  }
}
