package io.leeway.coordinator;

import io.leeway.coordinator.terms.LiveQuery;
import java.util.BitSet;
import java.util.List;

/**
 * The queries of which each part of an {@link EvaluatorShare.Order} holds, by the numbers that they
 * have on the coordinator's thread. The sets are not to be changed.
 */
record Duties(BitSet answered, BitSet atHome, BitSet telling, BitSet shed) {
  static final Duties NONE = new Duties(new BitSet(), new BitSet(), new BitSet(), new BitSet());

  /** Returns a copy that has only some queries. */
  Duties within(BitSet queries) {
    List<BitSet> copies = sets().stream().map(set -> (BitSet) set.clone()).toList();
    copies.forEach(copy -> copy.and(queries));
    return new Duties(copies.get(0), copies.get(1), copies.get(2), copies.get(3));
  }

  /** Returns the numbers of the queries whose orders differ. */
  BitSet differingFrom(Duties other) {
    BitSet differing = new BitSet();
    for (int index = 0; index < sets().size(); index++) {
      BitSet difference = (BitSet) sets().get(index).clone();
      difference.xor(other.sets().get(index));
      differing.or(difference);
    }
    return differing;
  }

  EvaluatorShare.Order orderFor(LiveQuery query) {
    int number = query.number();
    return new EvaluatorShare.Order(
        query.standing().id(),
        answered.get(number),
        atHome.get(number),
        telling.get(number),
        shed.get(number));
  }

  private List<BitSet> sets() {
    return List.of(answered, atHome, telling, shed);
  }
}
