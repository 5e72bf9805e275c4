package io.leeway.server.series;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import org.jspecify.annotations.Nullable;

/**
 * As much of an answer as it takes to draw it. It has lo and hi unless it is unavailable.
 *
 * @param summary null unless it stands for all the answers from its timestamp until it expires. Its
 *     intervals then hold all of theirs, and its counts are the greatest
 */
public record Point(
    long timestampUs,
    long expiresUs,
    long revision,
    Status status,
    @Nullable Double lo,
    @Nullable Double hi,
    @Nullable Reason reason,
    int members,
    int missing,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int excluded,
    @Nullable Ends reported,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean withinBound,
    @Nullable Basis actOn,
    @Nullable AlertState alert,
    @Nullable Summary summary) {
  /** An interval. */
  public record Ends(double lo, double hi) {}

  /**
   * What a point says of the answers that it stands for.
   *
   * @param usableAnswers how many of them could be acted on
   * @param usable the least and the most of the intervals that could
   * @param mean of those intervals' middles
   * @param mixed whether the answers differed in status, reason, verdict or usability, or did not
   *     follow each other without a break. The point then has the gravest of each
   */
  public record Summary(
      int answers,
      int usableAnswers,
      @Nullable Ends usable,
      @Nullable Double mean,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean mixed) {}

  @JsonIgnore
  public boolean isMixed() {
    return summary != null && summary.mixed;
  }

  /** Returns the middle of the interval that may be acted on, or a summary's mean. */
  public @Nullable Double middle() {
    Ends usable = usable();
    if (summary != null || usable == null) {
      return summary == null ? null : summary.mean;
    }
    return usable.lo / 2 + usable.hi / 2;
  }

  /** The interval that a controller may act on, if any. */
  public @Nullable Ends usable() {
    if (summary != null) {
      return summary.usable;
    } else if (actOn == Basis.ALL && lo != null && hi != null) {
      return new Ends(lo, hi);
    }
    return actOn == Basis.REPORTED ? reported : null;
  }

  /** Returns the same summary for a part of its time, of which it is as true. */
  Point during(long fromUs, long untilUs) {
    return new Point(
        fromUs,
        untilUs,
        revision,
        status,
        lo,
        hi,
        reason,
        members,
        missing,
        excluded,
        reported,
        withinBound,
        actOn,
        alert,
        summary);
  }

  /** What it says at an instant. This is the one place where series expire. */
  Point asOf(long instantUs) {
    return instantUs < expiresUs
        ? this
        : new Point(
            timestampUs,
            expiresUs,
            revision,
            Status.UNAVAILABLE,
            null,
            null,
            Reason.NO_CURRENT_ANSWER,
            0,
            0,
            0,
            null,
            false,
            null,
            alert == null ? null : AlertState.UNKNOWN,
            null);
  }
}
