package io.leeway.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The past answers of a query, or of one of its groups, oldest first.
 *
 * @param gaps the spans in which the query has no record
 * @param unanswered the coordinators that did not give all of their history
 */
public record History(String query, List<Point> answers, List<Gap> gaps, List<String> unanswered) {
  /** Finer points are summed up to this. Coarser ones are given where no others are kept. */
  public enum Resolution {
    BEAT,
    MINUTE,
    HOUR
  }

  /**
   * One answer, whose fields are as in {@link Answer}.
   *
   * @param summary null unless it stands for all the answers from its timestamp until it expires.
   *     Its intervals then hold all of theirs, and its counts are the greatest
   */
  public record Point(
      long timestampUs,
      long expiresUs,
      long revision,
      Answer.Status status,
      @Nullable Double lo,
      @Nullable Double hi,
      @Nullable String reason,
      int members,
      int missing,
      @JsonInclude(Include.NON_DEFAULT) int excluded,
      @Nullable Interval reported,
      @JsonInclude(Include.NON_DEFAULT) boolean withinBound,
      @Nullable Basis actOn,
      @Nullable Alert alert,
      @Nullable Summary summary) {}

  /**
   * What a point says of the answers that it stands for.
   *
   * @param usable the least and the most of the intervals that could be acted on
   * @param mean of those intervals' middles
   * @param mixed whether the answers differed in state or had breaks. The point has the gravest
   */
  public record Summary(
      int answers,
      int usableAnswers,
      @Nullable Interval usable,
      @Nullable Double mean,
      @JsonInclude(Include.NON_DEFAULT) boolean mixed) {}

  /** The time from one instant until another. */
  public record Gap(long fromUs, long untilUs) {}
}
