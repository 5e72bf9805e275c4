package io.leeway.bench.local;

import java.time.Duration;
import java.util.Optional;

/** How far from true each role declares its clock to be. If empty, it is given no setting. */
public record ClockErrors(
    Optional<Duration> coordinators, Optional<Duration> relays, Optional<Duration> agents) {
  public static ClockErrors everywhere(Duration error) {
    return new ClockErrors(Optional.of(error), Optional.of(error), Optional.of(error));
  }
}
