package io.leeway.daemon.input;

import io.leeway.agent.series.FeedConfig;
import java.time.Duration;

/**
 * Cuts time into rounds, in each of which every sender that is alive must be heard. Until the first
 * has ended, an agent cannot tell a sender that it has yet to hear from one that does not exist.
 */
public final class PushRounds {
  private final long lengthUs;
  private long round;
  private long startedAtUs;

  public PushRounds(Staleness staleness) {
    this.lengthUs = staleness.maxSilenceUs();
  }

  /** Senders may push any metric, and go on pushing while the input is not read. */
  public static FeedConfig feedConfig(Duration maxAge) {
    return FeedConfig.of(maxAge).gainingMetricsUnread();
  }

  /** Returns whether a round has begun. The first call begins the first. */
  public boolean advanceTo(long nowUs) {
    if (round > 0 && nowUs - startedAtUs < lengthUs) {
      return false;
    }
    round++;
    startedAtUs = nowUs;
    return true;
  }

  /** Makes the next round a first one, since the agent may have missed what was sent. */
  public void restart() {
    round = 0;
  }

  public boolean isFirst() {
    return round <= 1;
  }
}
