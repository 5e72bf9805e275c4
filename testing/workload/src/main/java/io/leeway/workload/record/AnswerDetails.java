package io.leeway.workload.record;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an answer about series says, or one of its groups, in the API's words. An open end of an
 * interval is null.
 *
 * @param labels those of a group
 * @param bucket the edges between which a histogram's real quantile is said to lie
 * @param alertOn what decided the alert. Real clients record it to help in tracing an offence
 */
public record AnswerDetails(
    @JsonInclude(NON_EMPTY) Map<String, String> labels,
    AnswerRow.Status status,
    @Nullable Double lo,
    @Nullable Double hi,
    @Nullable Headcount headcount,
    @Nullable Ends bucket,
    @Nullable String reason,
    @Nullable String alert,
    @Nullable String alertOn,
    @JsonInclude(NON_EMPTY) List<Leader> ranking,
    @JsonInclude(NON_EMPTY) List<AnswerDetails> groups) {

  /**
   * One entry of a ranking.
   *
   * @param reported its value over the members that are not missing, if some are
   */
  public record Leader(
      String name, double lo, double hi, @Nullable Ends reported, int bestRank, int worstRank) {}

  public AnswerDetails {
    labels = labels == null ? Map.of() : labels;
    lo = AnswerRow.unlessOpen(lo);
    hi = AnswerRow.unlessOpen(hi);
    ranking = ranking == null ? List.of() : ranking;
    groups = groups == null ? List.of() : groups;
  }
}
