package io.leeway.coordinator.question;

import io.leeway.coordinator.answer.Answer;
import io.leeway.model.query.Query;

/** What became of a question. */
public sealed interface QuestionResult {
  /** It has an answer, of any status. The query is as it was compiled for the present fleet. */
  record Answered(Query query, Answer answer) implements QuestionResult {}

  /** No coordinator could answer it. */
  record Refused(String problem) implements QuestionResult {}

  /** Another try, or another coordinator, may answer it. */
  record Failed(String problem) implements QuestionResult {}

  /** The cluster has no time for it now, and it may be asked again after a wait. */
  record Busy(String problem, long retryAfterUs) implements QuestionResult {}
}
