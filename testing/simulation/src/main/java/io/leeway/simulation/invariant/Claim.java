package io.leeway.simulation.invariant;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Query;
import io.leeway.simulation.truth.CatalogHistory;
import io.leeway.simulation.truth.MemberValues;
import io.leeway.simulation.truth.TrueValue;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * An answer as it leaves a coordinator, beside the facts. Each group of a query with "by" is a
 * claim of its own, as if it were a whole answer.
 *
 * @param revision the one that the answer names
 * @param labels the group's, if it is one
 * @param moments how things stood at its timestamp; none for an answer that has no range
 */
record Claim(
    Answer answer,
    CatalogHistory.Revision revision,
    Map<String, String> labels,
    List<MemberValues> moments) {
  Query query() {
    return TrueValue.ofGroup(revision.standing().query(), labels);
  }

  boolean isBounded() {
    return answer.status() == Status.BOUNDED;
  }

  /** The accounts that have as many members as the answer says. */
  Stream<MemberValues> matching() {
    return moments.stream().filter(moment -> moment.hasMembers(answer.members()));
  }

  /** The versions of an account that allow for the range that is assumed of missing members. */
  Stream<MemberValues> assuming(MemberValues moment) {
    if (answer.missing() == 0) {
      return Stream.of(moment);
    }
    List<String> named = answer.missingSources();
    // A ratio names the missing of only one of its sums.
    boolean namesAll = named.size() == answer.missing() && moment.denominator() == null;
    return moment.assumingRangeOf(source -> !namesAll || named.contains(source));
  }

  @Override
  public String toString() {
    return "\n  answer: " + answer + "\n  truth: " + (moments.isEmpty() ? revision : moments);
  }
}
