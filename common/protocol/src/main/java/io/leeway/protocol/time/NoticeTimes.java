package io.leeway.protocol.time;

import static io.leeway.protocol.time.Inequality.require;

/** The pacing of a spike on its way from an agent's alarm to a client's notice. */
public final class NoticeTimes {
  /** An agent raises at most one alarm in this time. */
  public static final long ALARM_GAP_US = 1_000_000;

  /** Within this long of a notice, only a more extreme spike makes another for the same term. */
  public static final long REPEAT_US = 150_000;

  private NoticeTimes() {}

  static void check() {
    require(
        2 * EstimateTimes.SLOW_BATCH_US,
        REPEAT_US,
        "a surge's next batch does not repeat a notice");
  }
}
