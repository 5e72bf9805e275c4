package io.leeway.protocol.time;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * How far a host's wall clock can be from true time: promised by an operator, or measured by the
 * host's time service.
 */
public interface ClockError {
  /** Nothing is known of the wall clock, so it is not used to tell the time. */
  ClockError UNKNOWN = OptionalLong::empty;

  /** The bound at this moment, or empty while there is none. Never blocks. Any thread may call. */
  OptionalLong boundUs();

  static ClockError declared(Duration error) {
    return new Declared(MICROSECONDS.convert(error));
  }

  /** A promise that holds at all times. */
  record Declared(long errorUs) implements ClockError {
    public Declared {
      if (errorUs < 0) {
        throw new IllegalArgumentException("a clock's error cannot be negative");
      }
    }

    @Override
    public OptionalLong boundUs() {
      return OptionalLong.of(errorUs);
    }
  }
}
