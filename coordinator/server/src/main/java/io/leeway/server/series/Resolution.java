package io.leeway.server.series;

import java.time.Duration;

/** How finely answers are kept, and for how long. The finest comes first. */
public enum Resolution {
  BEAT(Duration.ZERO, Duration.ofHours(2)),
  MINUTE(Duration.ofMinutes(1), Duration.ofDays(2)),
  HOUR(Duration.ofHours(1), Duration.ofDays(35));

  private final long spanUs;
  private final long keptUs;

  Resolution(Duration span, Duration kept) {
    this.spanUs = span.toSeconds() * 1_000_000;
    this.keptUs = kept.toSeconds() * 1_000_000;
  }

  /** Returns the time that one summary is of. */
  public long spanUs() {
    return spanUs;
  }

  public long keptUs() {
    return keptUs;
  }
}
