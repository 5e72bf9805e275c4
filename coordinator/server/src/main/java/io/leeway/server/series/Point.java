package io.leeway.server.series;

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
    @Nullable Reason reason) {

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
            Reason.NO_CURRENT_ANSWER);
  }
}
