package io.leeway.agent;

import io.leeway.protocol.time.Clock;

/** Clocks that move only when a test moves them, beside the true time. */
final class ManualClock implements Clock {
  /** Half a second after a beat. */
  long trueUs = 1_800_000_000_500_000L;

  long monotonicUs;
  long wallErrorUs;

  void pass(long us) {
    trueUs += us;
    monotonicUs += us;
  }

  @Override
  public long monotonicUs() {
    return monotonicUs;
  }

  @Override
  public long wallUs() {
    return trueUs + wallErrorUs;
  }
}
