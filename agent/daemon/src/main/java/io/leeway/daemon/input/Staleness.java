package io.leeway.daemon.input;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.time.Duration;

/**
 * What silence means for a value that is pushed. Only silence can show that its sender is dead.
 *
 * @param maxSilence how long the value stands, after which it is unknown
 * @param forgetAfter how long until its series is taken to be gone
 */
public record Staleness(Duration maxSilence, Duration forgetAfter) {
  /** Prometheus, too, takes a series to be gone after five minutes. */
  public static final Staleness DEFAULT =
      new Staleness(Duration.ofSeconds(10), Duration.ofMinutes(5));

  /** Prometheus, too, takes a sample to be current for five minutes after its timestamp. */
  public static final double CURRENT_FOR_S = 300;

  /** A value that still stands is not forgotten. */
  public Staleness {
    forgetAfter = forgetAfter.compareTo(maxSilence) < 0 ? maxSilence : forgetAfter;
  }

  public long maxSilenceUs() {
    return MICROSECONDS.convert(maxSilence);
  }

  public long forgetAfterUs() {
    return MICROSECONDS.convert(forgetAfter);
  }
}
