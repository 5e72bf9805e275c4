package io.leeway.protocol.time;

import static io.leeway.protocol.time.Timetable.LONGEST_ROUND_TRIP_US;

/** How long a path takes there and back, from the echoes that come over it. */
public final class RoundTrip {
  /** The least is taken over the last one or two windows, so that it follows a change of route. */
  private static final int SAMPLES_PER_WINDOW = 32;

  private long samples;
  private long leastNowUs = LONGEST_ROUND_TRIP_US;
  private long leastBeforeUs = LONGEST_ROUND_TRIP_US;

  /** Ignores an echo of a time that has not come, which is of an earlier run's clock. */
  public void onEcho(Echo echo, long nowUs) {
    if (echo.askedAtUs() <= nowUs) {
      onSample(nowUs - echo.askedAtUs() - echo.heldUs());
    }
  }

  public void onSample(long sampleUs) {
    if (samples++ % SAMPLES_PER_WINDOW == 0) {
      leastBeforeUs = leastNowUs;
      leastNowUs = LONGEST_ROUND_TRIP_US;
    }
    leastNowUs = Math.min(leastNowUs, Math.max(0, sampleUs));
  }

  public long samples() {
    return samples;
  }

  /**
   * The path's own delay, without queues or retransmissions. Until it is measured, and at most, the
   * longest that the timetable allows for.
   */
  public long leastUs() {
    return Math.min(leastNowUs, leastBeforeUs);
  }
}
