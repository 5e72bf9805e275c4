package io.leeway.protocol.time;

/** A host's clocks, beside the true time. Its wall clock is right until a test sets it wrong. */
final class DriftingClock implements Clock {
  static final int MAX_DRIFT_PPM = 200;

  private long trueUs = 1_800_000_000_000_000L;
  private long monotonicPs = 123_456_789_000L;

  int driftPpm;
  long wallErrorUs;

  long trueUs() {
    return trueUs;
  }

  void pass(long us) {
    trueUs += us;
    monotonicPs += us * (1_000_000 + driftPpm);
  }

  /** Time passes that the monotonic clock does not see, but for the moment it takes to suspend. */
  void sleep(long us) {
    pass(2);
    trueUs += us;
  }

  @Override
  public long monotonicUs() {
    return monotonicPs / 1_000_000;
  }

  @Override
  public long wallUs() {
    return trueUs + wallErrorUs;
  }
}
