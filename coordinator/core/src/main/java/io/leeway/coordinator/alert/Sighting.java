package io.leeway.coordinator.alert;

import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Excusable;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Truth;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * What one answer shows of one group.
 *
 * @param decision its alert by the evidence alone, whatever its page says
 * @param silentAmong gives those of a list that are members and gave no value
 * @param members how many members the whole query has, or zero if it is not known who is silent
 * @param isAnswered whether every missing member is accounted for, if some are excused: either no
 *     other is missing, or the condition fails with the others as they were last heard
 */
record Sighting(
    long instantUs,
    AlertDecision decision,
    UnaryOperator<Excused> silentAmong,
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
        Excusable.NOBODY::among,
        0,
        excused -> true);
  }

  static Sighting unknown(long instantUs) {
    return new Sighting(
        instantUs, AlertDecision.UNKNOWN, Excusable.NOBODY::among, 0, excused -> false);
  }

  static Sighting firing(long instantUs, Excused silent, int members) {
    return new Sighting(
        instantUs,
        new AlertDecision(AlertState.FIRING, Basis.REPORTED),
        list -> list.among(silent),
        members,
        excused -> false);
  }

  /** Returns the members that gave no value. */
  Excused silent() {
    return silentAmong.apply(Excused.EVERYBODY);
  }

  /** Returns those of the excused that are not shown to have given a value. */
  Excused unheardAmong(Excused excused) {
    return members == 0 || excused.equals(Excused.NOBODY) ? excused : silentAmong.apply(excused);
  }

  Finding finding() {
    return Finding.of(decision);
  }

  boolean fires() {
    return decision.state() == AlertState.FIRING;
  }
}
