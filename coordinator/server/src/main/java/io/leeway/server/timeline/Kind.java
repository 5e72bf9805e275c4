package io.leeway.server.timeline;

import io.leeway.server.series.Resolution;
import java.time.Duration;
import java.util.Locale;

/** What a shelf of the timeline holds, and for how long one of its files is written. */
enum Kind {
  BEATS(Resolution.BEAT, Duration.ofMinutes(2)),
  MINUTES(Resolution.MINUTE, Duration.ofHours(1)),
  HOURS(Resolution.HOUR, Duration.ofDays(1)),
  TRANSITIONS(Resolution.HOUR, Duration.ofHours(6));

  final long keptUs;
  final long periodUs;

  Kind(Resolution keptAs, Duration period) {
    this.keptUs = keptAs.keptUs();
    this.periodUs = period.toSeconds() * 1_000_000;
  }

  String folder() {
    return name().toLowerCase(Locale.ROOT);
  }

  static Kind of(Resolution resolution) {
    return switch (resolution) {
      case BEAT -> BEATS;
      case MINUTE -> MINUTES;
      case HOUR -> HOURS;
    };
  }
}
