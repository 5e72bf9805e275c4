package io.leeway.bench.local;

import java.time.Duration;
import java.util.Optional;

/**
 * How far from true each role declares its clock to be. If empty, it is given no setting.
 *
 * @param fleet for relays and agents
 */
public record ClockErrors(Optional<Duration> coordinators, Optional<Duration> fleet) {
  public static ClockErrors everywhere(Duration error) {
    return new ClockErrors(Optional.of(error), Optional.of(error));
  }
}
