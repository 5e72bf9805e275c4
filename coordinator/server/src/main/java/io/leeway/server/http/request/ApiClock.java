package io.leeway.server.http.request;

import io.leeway.protocol.time.Clock;

/**
 * The coordinator's time, for threads other than its own. It decides only whether an answer has
 * expired, so it errs towards later: the monotonic clock covers for a wall clock that is set back,
 * and the wall clock for a monotonic one that stood still while the host slept.
 */
public final class ApiClock {
  private final Clock clock;
  private volatile long offsetUs;

  public ApiClock(Clock clock) {
    this.clock = clock;
    set(clock.wallUs());
  }

  /** Takes in a reading that the coordinator has just made. */
  public void set(long coordinatorNowUs) {
    offsetUs = coordinatorNowUs - clock.monotonicUs();
  }

  public long nowUs() {
    return Math.max(clock.monotonicUs() + offsetUs, clock.wallUs());
  }
}
