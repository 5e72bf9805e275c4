package io.leeway.server.http.answers;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.metric.Range;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An answer as clients see it, whether they ask for it or watch. */
public record AnswerJson(
    String query,
    long revision,
    Status status,
    long timestampUs,
    long expiresUs,
    @JsonUnwrapped EstimateJson estimate,
    @JsonInclude(Include.NON_EMPTY) List<GroupJson> groups) {

  record GroupJson(
      Map<String, String> labels, Status status, @JsonUnwrapped EstimateJson estimate) {}

  record RangeJson(double lo, double hi) {}

  record RankedJson(String source, double lo, double hi, int bestRank, int worstRank) {
    static RankedJson of(Ranked ranked) {
      Range range = ranked.range();
      return new RankedJson(
          ranked.source(), range.lo(), range.hi(), ranked.bestRank(), ranked.worstRank());
    }
  }

  /** All of a result but its status, which is put first for whoever reads the JSON. */
  record EstimateJson(
      @Nullable AlertState alert,
      @Nullable Basis alertOn,
      @Nullable Basis actOn,
      @Nullable Double lo,
      @Nullable Double hi,
      @Nullable Double allowedWidth,
      @JsonInclude(Include.NON_DEFAULT) boolean withinBound,
      int members,
      int missing,
      @JsonInclude(Include.NON_DEFAULT) int excluded,
      @Nullable Reason reason,
      @JsonInclude(Include.NON_EMPTY) List<String> missingSources,
      @Nullable RangeJson reported,
      @Nullable Double peak,
      @JsonInclude(Include.NON_EMPTY) List<RankedJson> ranking) {

    static EstimateJson of(Result estimate) {
      Range range = estimate.range();
      Range reported = estimate.reported();
      AlertDecision alert = estimate.alertDecision();
      return new EstimateJson(
          estimate.alert(),
          alert == null ? null : alert.basis(),
          estimate.actOn(),
          range == null ? null : range.lo(),
          range == null ? null : range.hi(),
          range == null ? null : estimate.allowedWidth(),
          estimate.withinBound(),
          estimate.members(),
          estimate.missing(),
          estimate.coverage().excluded(),
          estimate.reason(),
          estimate.missingSources(),
          reported == null ? null : new RangeJson(reported.lo(), reported.hi()),
          estimate.peak(),
          estimate.ranking().stream().map(RankedJson::of).toList());
    }
  }

  public static AnswerJson of(Answer answer) {
    return new AnswerJson(
        answer.query(),
        answer.revision(),
        answer.status(),
        answer.timestampUs(),
        answer.expiresUs(),
        EstimateJson.of(answer.estimate()),
        answer.groups().stream()
            .map(
                group ->
                    new GroupJson(
                        group.labels(),
                        group.estimate().status(),
                        EstimateJson.of(group.estimate())))
            .toList());
  }
}
