package io.leeway.server.http.answers;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.formula.WindowGaps;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.number.Range;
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
    @JsonUnwrapped ResultJson result,
    @JsonInclude(Include.NON_EMPTY) List<GroupJson> groups,
    @JsonInclude(Include.NON_DEFAULT) boolean groupsCut,
    @JsonInclude(Include.NON_DEFAULT) boolean late,
    @JsonInclude(Include.NON_EMPTY) List<String> unheardZones,
    @Nullable WindowJson window) {

  record WindowJson(
      long lengthUs, long missingUs, long incompleteUs, long undefinedUs, long earlyUs) {
    static @Nullable WindowJson of(WindowGaps gaps) {
      return gaps.lengthUs() == 0
          ? null
          : new WindowJson(
              gaps.lengthUs(),
              gaps.missingUs(),
              gaps.incompleteUs(),
              gaps.undefinedUs(),
              gaps.earlyUs());
    }
  }

  record MissingReasonJson(Reason reason, int missing, List<String> missingSources) {
    private static final int MAX_NAMES = 10;

    static MissingReasonJson of(MissingMembers alike) {
      return new MissingReasonJson(
          alike.reason(), alike.count(), alike.names().stream().limit(MAX_NAMES).toList());
    }
  }

  record GroupJson(Map<String, String> labels, Status status, @JsonUnwrapped ResultJson result) {}

  record RangeJson(double lo, double hi) {
    static @Nullable RangeJson of(@Nullable Range range) {
      return range == null ? null : new RangeJson(range.lo(), range.hi());
    }
  }

  record RankedJson(
      String source,
      @JsonInclude(Include.NON_EMPTY) Map<String, String> labels,
      double lo,
      double hi,
      @Nullable RangeJson reported,
      int bestRank,
      int worstRank) {
    static RankedJson of(Ranked ranked) {
      return new RankedJson(
          ranked.source(),
          ranked.labels(),
          ranked.range().lo(),
          ranked.range().hi(),
          RangeJson.of(ranked.reported()),
          ranked.bestRank(),
          ranked.worstRank());
    }
  }

  /** All of a result but its status, which is put first for whoever reads the JSON. */
  record ResultJson(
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
      @JsonInclude(Include.NON_DEFAULT) int partial,
      @JsonInclude(Include.NON_DEFAULT) long fillingUntilUs,
      @Nullable Reason reason,
      @JsonInclude(Include.NON_EMPTY) List<String> missingSources,
      @JsonInclude(Include.NON_EMPTY) List<MissingReasonJson> missingReasons,
      @Nullable RangeJson reported,
      @Nullable Double peak,
      @Nullable RangeJson bucket,
      @JsonInclude(Include.NON_EMPTY) List<RankedJson> ranking) {

    static ResultJson of(Result result) {
      Range range = result.range();

      AlertDecision alert = result.alertDecision();
      return new ResultJson(
          result.alert(),
          alert == null ? null : alert.basis(),
          result.actOn(),
          range == null ? null : range.lo(),
          range == null ? null : range.hi(),
          range == null ? null : result.allowedWidth(),
          result.withinBound(),
          result.members(),
          result.missing(),
          result.coverage().excluded(),
          result.coverage().partial(),
          result.coverage().fillingUntilUs(),
          result.reason(),
          result.missingSources(),
          result.coverage().missing().byDifferingReason().stream()
              .map(MissingReasonJson::of)
              .toList(),
          RangeJson.of(result.reported()),
          result.peak(),
          RangeJson.of(result.bucket()),
          result.ranking().stream().map(RankedJson::of).toList());
    }
  }

  public static AnswerJson of(Answer answer) {
    return new AnswerJson(
        answer.query(),
        answer.revision(),
        answer.status(),
        answer.timestampUs(),
        answer.expiresUs(),
        ResultJson.of(answer.result()),
        answer.groups().stream()
            .map(
                group ->
                    new GroupJson(
                        group.labels(), group.result().status(), ResultJson.of(group.result())))
            .toList(),
        isCut(answer),
        answer.result().late(),
        answer.unheardZones().stream().limit(MissingMembers.MAX_NAMES).toList(),
        WindowJson.of(answer.result().coverage().gaps()));
  }

  /** Whether its list is full and lacks series, even if its one reason is a missing member's. */
  public static boolean isCut(Answer answer) {
    return answer.reason() == Reason.TOO_MANY_GROUPS
        || (answer.groups().size() >= TopK.MAX_K
            && answer.unlisted().others().stream().anyMatch(some -> some.result().actOn() == null));
  }
}
