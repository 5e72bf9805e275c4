package io.leeway.coordinator;

import io.leeway.coordinator.terms.LiveQuery;
import java.util.BitSet;
import java.util.List;

/**
 * The queries of which each part of an {@link EvaluatorShare.Order} holds, by the numbers that they
 * have on the coordinator's thread. The sets are not to be changed.
 */
record Duties(BitSet served, BitSet answered, BitSet atHome, BitSet telling, BitSet shed) {
  static final Duties NONE =
      new Duties(new BitSet(), new BitSet(), new BitSet(), new BitSet(), new BitSet());

  /**
   * Returns a copy that has only the queries of one lot.
   *
   * @param answers whether its evaluator is to answer any, or only to keep them ready
   */
  Duties within(BitSet lot, boolean answers) {
    return new Duties(
        both(served, lot),
        answers ? both(answered, lot) : new BitSet(),
        both(atHome, lot),
        both(telling, lot),
        both(shed, lot));
  }

  private static BitSet both(BitSet one, BitSet other) {
    BitSet both = (BitSet) one.clone();
    both.and(other);
    return both;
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
        served.get(number),
        answered.get(number),
        atHome.get(number),
        telling.get(number),
        shed.get(number));
  }

  private List<BitSet> sets() {
    return List.of(served, answered, atHome, telling, shed);
  }
}
