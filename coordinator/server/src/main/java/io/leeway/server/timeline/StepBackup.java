package io.leeway.server.timeline;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies a coordinator's steps to a backup and back, since nothing can compute them again. A call
 * fails with an {@link IllegalArgumentException} for bad input, and with any other exception if
 * another coordinator should be tried. Any thread may call, and no call waits.
 */
public interface StepBackup {
  /**
   * A few megabytes of steps.
   *
   * @param steps null if the part has none
   * @param next where the following part begins, or null if this is the last
   * @param lacksSome whether windows have lost steps, which an earlier backup may have
   * @param lostSteps how many, summed over the windows, by which a further loss shows
   */
  @SuppressWarnings("ArrayRecordComponent") // Parts are never compared.
  record Part(byte @Nullable [] steps, @Nullable String next, boolean lacksSome, long lostSteps) {
    public static final Part NONE = new Part(null, null, false, 0);

    public Part lacking(long lost) {
      return new Part(steps, next, lost > 0, lost);
    }
  }

  /** Reads the part that begins at a place, or the first for null. */
  CompletableFuture<Part> save(@Nullable String from);

  /** Completes once a part's steps would outlast a loss of power. Peers fetch them from here. */
  CompletableFuture<Void> restore(byte[] steps);
}
