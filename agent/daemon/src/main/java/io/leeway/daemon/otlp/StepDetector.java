package io.leeway.daemon.otlp;

import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TimeInterval;

/** Notices steps of the host's wall clock, by which the senders on that host date their data. */
final class StepDetector {
  /** Steps are noticed once they add up to more than this. */
  private static final long TOLERANCE_US = 10_000;

  private final Clock clock;

  /** How far the wall clock has been ahead of the monotonic one since its last step. */
  private TimeInterval leadUs;

  StepDetector(Clock clock) {
    this.clock = clock;
    this.leadUs = readLeadUs();
  }

  /** Returns whether the clock has been stepped since this last returned true. */
  boolean hasStepped() {
    TimeInterval nowUs = readLeadUs();
    boolean hasStepped =
        nowUs.earliestUs() - leadUs.latestUs() > TOLERANCE_US
            || leadUs.earliestUs() - nowUs.latestUs() > TOLERANCE_US;
    if (hasStepped || nowUs.widthUs() < leadUs.widthUs()) {
      leadUs = nowUs;
    }
    return hasStepped;
  }

  /** The thread may be kept waiting between its readings, so the lead is an interval. */
  private TimeInterval readLeadUs() {
    long beforeUs = clock.monotonicUs();
    long wallUs = clock.wallUs();
    return new TimeInterval(wallUs - clock.monotonicUs(), wallUs - beforeUs);
  }
}
