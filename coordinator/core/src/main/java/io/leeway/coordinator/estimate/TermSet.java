package io.leeway.coordinator.estimate;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Some estimates in the order in which they were added, each once. It hashes nothing. */
final class TermSet {
  private final List<TermEstimate> terms = new ArrayList<>();
  private final BitSet numbers = new BitSet();

  void add(TermEstimate term) {
    if (!numbers.get(term.number())) {
      numbers.set(term.number());
      terms.add(term);
    }
  }

  List<TermEstimate> all() {
    return terms;
  }

  boolean isEmpty() {
    return terms.isEmpty();
  }

  /** Drops an estimate whose number is about to be another's. */
  void remove(TermEstimate term) {
    if (numbers.get(term.number())) {
      numbers.clear(term.number());
      terms.remove(term);
    }
  }

  void clear() {
    terms.forEach(term -> numbers.clear(term.number()));
    terms.clear();
  }
}
