package io.leeway.server.http;

import io.leeway.core.answer.Answer;
import io.leeway.core.answer.Reason;
import io.leeway.core.answer.Status;
import io.leeway.core.metric.Range;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An answer as clients see it, whether they ask for it or watch. */
record AnswerJson(
    String query,
    long revision,
    Status status,
    long timestampUs,
    long expiresUs,
    @Nullable Double lo,
    @Nullable Double hi,
    @Nullable Double allowedWidth,
    int members,
    int missing,
    @Nullable Reason reason,
    @Nullable List<String> missingSources,
    @Nullable Range reported,
    @Nullable Double peak) {

  static AnswerJson of(Answer answer) {
    Range range = answer.range();
    return new AnswerJson(
        answer.query(),
        answer.revision(),
        answer.status(),
        answer.timestampUs(),
        answer.expiresUs(),
        range == null ? null : range.lo(),
        range == null ? null : range.hi(),
        range == null ? null : answer.allowedWidth(),
        answer.members(),
        answer.missing(),
        answer.reason(),
        answer.missingSources().isEmpty() ? null : answer.missingSources(),
        answer.reported(),
        answer.peak());
  }
}
