package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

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
    return new Servers(left);
  }
}
