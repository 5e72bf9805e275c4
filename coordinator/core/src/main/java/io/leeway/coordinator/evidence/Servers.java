package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** Some servers, as their positions by the numbers of their zones. The sets are never changed. */
public record Servers(Map<Integer, BitSet> byZone) {
  public static final Servers NONE = new Servers(Map.of());

  /** Returns the missing members whose reasons pass a test. */
  public static Servers of(MissingMembers missing, Predicate<Reason> test) {
    Map<Integer, BitSet> byZone = new HashMap<>();
    for (MissingMembers.Part part : missing.parts()) {
      if (test.test(part.reason()) && part.sources().size() > 0) {
        part.sources().addTo(byZone.computeIfAbsent(part.zone().number(), first -> new BitSet()));
      }
    }
    return new Servers(byZone);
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
    return left.isEmpty() ? NONE : new Servers(left);
  }
}
