package io.leeway.coordinator.alert;

import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Basis;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Truth;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What one answer shows of one group.
 *
 * @param decision its alert by the evidence alone, whatever its page says
 * @param silent the members that gave no value
 * @param members how many members the whole query has, or zero if it is not known who is silent
 * @param isAnswered whether every missing member is accounted for, if some are excused: either no
 *     other is missing, or the condition fails with the others as they were last heard
 */
record Sighting(
    long instantUs,
    AlertDecision decision,
    Supplier<Set<String>> silent,
    int members,
    Predicate<Excused> isAnswered) {

  /** Returns the sighting of a group that is certainly clear, as one without members is. */
  static Sighting clear(long instantUs) {
    Finding finding =
        new Finding(
            Truth.FALSE, Truth.FALSE, Page.Waited.NOTHING, instantUs, Labels.NONE, null, null);
    return new Sighting(
        instantUs,
        new AlertDecision(AlertState.CLEAR, Basis.ALL, finding),
        Set::of,
        0,
        excused -> true);
  }

  static Sighting unknown(long instantUs) {
    return new Sighting(instantUs, AlertDecision.UNKNOWN, Set::of, 0, excused -> false);
  }

  static Sighting firing(long instantUs, Set<String> silent, int members) {
    return new Sighting(
        instantUs,
        new AlertDecision(AlertState.FIRING, Basis.REPORTED),
        () -> silent,
        members,
        excused -> false);
  }

  /** Returns those of the excused that are not shown to have given a value. */
  Excused unheardAmong(Excused excused) {
    return members == 0 || excused.equals(Excused.NOBODY) ? excused : excused.among(silent.get());
  }

  Finding finding() {
    return Finding.of(decision);
  }

  boolean fires() {
    return decision.state() == AlertState.FIRING;
  }

  /** Returns one firing that stands for this one and a later one. */
  Sighting and(Sighting later) {
    Set<String> both = new HashSet<>(silent.get());
    both.retainAll(later.silent.get());
    return firing(later.instantUs, both, later.members);
  }
}
