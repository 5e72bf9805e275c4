package io.leeway.simulation.invariant;

import io.leeway.core.answer.Answer;
import io.leeway.core.answer.Status;
import io.leeway.core.query.Query;
import io.leeway.simulation.truth.Ledger;
import io.leeway.simulation.truth.Moment;
import java.util.List;
import java.util.stream.Stream;

/**
 * An answer as it leaves a coordinator, beside the facts.
 *
 * @param revision the one that the answer names
 * @param moments how things stood at its timestamp; none for an answer that has no range
 */
record Claim(Answer answer, Ledger.Revision revision, List<Moment> moments) {
  Query query() {
    return revision.standing().query();
  }

  boolean isBounded() {
    return answer.status() == Status.BOUNDED;
  }

  /** The accounts that have as many members as the answer says. */
  Stream<Moment> matching() {
    return moments.stream().filter(moment -> moment.members().size() == answer.members());
  }

  @Override
  public String toString() {
    return "\n  answer: " + answer + "\n  truth: " + (moments.isEmpty() ? revision : moments);
  }
}
