package io.leeway.simulation.invariant;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Estimate;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.truth.Truth;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * An estimate never stands in for an answer. It follows the query's latest answer, only while that
 * is bounded and current, and only for a query that wants estimates. So it cannot hide a silent
 * source or outlive an expiry. Its value promises nothing, but it is a number.
 */
final class EstimatesFollowAnswers {
  private final Truth truth;
  private final Map<String, Answer> latest = new HashMap<>();

  EstimatesFollowAnswers(Truth truth) {
    this.truth = truth;
  }

  void onAnswer(Answer answer) {
    latest.put(answer.query(), answer);
  }

  void onDeleted(String query) {
    latest.remove(query);
  }

  void check(Estimate estimate) {
    Answer answer = latest.get(estimate.query());
    if (answer == null || answer.timestampUs() != estimate.answerUs()) {
      throw new Violation(this, "this does not follow the latest answer: " + estimate);
    }
    require(isBounded(answer, estimate), "follows a value that is not bounded", estimate);
    require(
        estimate.atUs() < answer.expiresUs() && estimate.expiresUs() <= answer.expiresUs(),
        "outlives its answer",
        estimate);
    require(
        truth
            .catalogHistory()
            .revisionOf(answer)
            .orElseThrow()
            .standing()
            .query()
            .withDeclared(true)
            .hasEstimates(),
        "is for a query that has none",
        estimate);
    require(Double.isFinite(estimate.value()), "is no number", estimate);
  }

  private static boolean isBounded(Answer answer, Estimate estimate) {
    Stream<Result> results =
        answer.groups().isEmpty()
            ? Stream.of(answer.result())
            : answer.groups().stream()
                .filter(group -> group.labels().equals(estimate.labels()))
                .map(Answer.Group::result);
    return results.anyMatch(result -> result.status() == Status.BOUNDED);
  }

  private void require(boolean kept, String complaint, Estimate estimate) {
    if (!kept) {
      throw new Violation(this, "this estimate " + complaint + ": " + estimate);
    }
  }
}
