package io.leeway.catalog.zookeeper;

import static io.leeway.catalog.zookeeper.StatusSurvey.EPOCHS_SKIPPED_AFTER_LOSS;

import java.time.Duration;
import java.time.Instant;

/**
 * Gives the least epoch with which a leader goes on after an accepted loss.
 *
 * <p>If every disk that answers is older than an earlier loss, only the time can show which loss is
 * the later. Each day has one skip's worth of epochs, and its seconds use less than half of them,
 * so that elections do not run on into the next day's and pass for a loss.
 */
final class LossEpochs {
  private static final Instant FIRST = Instant.parse("2024-01-01T00:00:00Z");
  private static final int SECONDS_PER_EPOCH = 2;

  /** An epoch has 31 bits. A clock that is far ahead must leave room for further losses. */
  private static final Duration LONGEST = Duration.ofDays(20_000);

  private LossEpochs() {}

  /** Returns the first epoch with more losses than these, or zero if they cannot be right. */
  static long after(long losses) {
    return losses < 0 || losses > LONGEST.toDays() ? 0 : (losses + 1) * EPOCHS_SKIPPED_AFTER_LOSS;
  }

  /** Returns zero for a time that cannot be right. */
  static long at(Instant now) {
    Duration since = Duration.between(FIRST, now);
    if (since.isNegative() || since.compareTo(LONGEST) > 0) {
      return 0;
    }
    long seconds = since.minusDays(since.toDays()).toSeconds();
    return since.toDays() * EPOCHS_SKIPPED_AFTER_LOSS + seconds / SECONDS_PER_EPOCH;
  }
}
