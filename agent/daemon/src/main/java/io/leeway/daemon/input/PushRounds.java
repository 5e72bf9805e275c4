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

  /** Only an exporter's page has {@code up}, so that is not held up by the wait for senders. */
  public static FeedConfig feedConfig(Duration maxAge) {
    return FeedConfig.of(maxAge).withOnly(metric -> !metric.equals(PageParser.UP));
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
