package io.leeway.daemon.input;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.agent.Rate;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * How inputs are read.
 *
 * @param interval the longest time between samples, and the longest that one may take
 * @param window how far back a rate looks
 */
public record Sampling(Duration interval, Duration window) {
  private static final Duration SHORTEST_INTERVAL = Duration.ofMillis(100);
  private static final Duration LONGEST_INTERVAL = Duration.ofMinutes(1);
  private static final Duration LONGEST_WINDOW = Duration.ofMinutes(10);

  public static final Sampling DEFAULT = new Sampling(Duration.ofSeconds(1), Duration.ofSeconds(5));

  public Sampling {
    if (interval.compareTo(SHORTEST_INTERVAL) < 0 || interval.compareTo(LONGEST_INTERVAL) > 0) {
      throw new IllegalArgumentException("give an interval between 100ms and 1m");
    }
    if (window.compareTo(interval) < 0 || window.compareTo(LONGEST_WINDOW) > 0) {
      throw new IllegalArgumentException("give a window between the interval and 10m");
    }
  }

  /** How long a value may stand: until the next sample has begun, and has had its time to end. */
  public Duration maxAge() {
    return interval.multipliedBy(2);
  }

  /** Returns the sampling of an input that has an interval of its own. */
  public Sampling every(Duration own) {
    return new Sampling(own, Collections.max(List.of(own, window)));
  }

  Rate newRate() {
    return new Rate(window, maxAge());
  }

  /** A rate over the last few samples alone, for noticing that a counter has stopped. */
  Rate newRecentRate() {
    Duration recent = Collections.max(List.of(interval.multipliedBy(2), DEFAULT.window()));
    return new Rate(Collections.min(List.of(window, recent)), maxAge());
  }

  public long intervalUs() {
    return MICROSECONDS.convert(interval);
  }
}
