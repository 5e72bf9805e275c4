package io.leeway.protocol.time;

/** Clocks that move only when a test moves them, beside the true time. */
public final class ManualClock implements Clock {
  public long trueUs;
  public long monotonicUs;
  public long wallErrorUs;

  public ManualClock() {
    this(0);
  }

  /** The monotonic clock starts at zero. */
  public ManualClock(long trueUs) {
    this.trueUs = trueUs;
  }

  public void pass(long us) {
    trueUs += us;
    monotonicUs += us;
  }

  /** Passes time until the monotonic clock reads this. */
  public void passUntil(long untilUs) {
    pass(untilUs - monotonicUs);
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
