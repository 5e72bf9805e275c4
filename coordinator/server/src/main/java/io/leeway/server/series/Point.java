package io.leeway.server.series;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import org.jspecify.annotations.Nullable;

/** As much of an answer as it takes to draw it. It has lo and hi unless it is unavailable. */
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
    @Nullable AlertState alert) {
  /** An interval. */
  public record Ends(double lo, double hi) {}

  /** The interval that a controller may act on, if any. */
  @Nullable Ends usable() {
    if (actOn == Basis.ALL && lo != null && hi != null) {
      return new Ends(lo, hi);
    }
    return actOn == Basis.REPORTED ? reported : null;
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
            alert == null ? null : AlertState.UNKNOWN);
  }
}
