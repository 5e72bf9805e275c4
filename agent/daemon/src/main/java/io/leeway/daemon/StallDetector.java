package io.leeway.daemon;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.agent.Repeater;
import io.leeway.protocol.time.Clock;
import java.util.HashMap;
import java.util.Map;

/** Notices when the whole process has stood still, so that no exporter is blamed for that time. */
final class StallDetector implements AutoCloseable {
  /** A gap between ticks is a stall if it is over half a read's timeout, within these limits. */
  private static final long LEAST_LIMIT_US = 50_000;

  private static final long MOST_LIMIT_US = 1_000_000;
  private static final long LONGEST_TICK_US = 250_000;

  private final Clock clock;
  private final Thread thread = new Thread(this::run, "stalls");
  private long tickedAtUs;
  private volatile long tickUs = LONGEST_TICK_US;

  /** By each limit that a read has had, when a longer gap last ended. */
  private final Map<Long, Long> stalledUntilUs = new HashMap<>();

  StallDetector(Clock clock) {
    this.clock = clock;
    this.tickedAtUs = clock.monotonicUs();
  }

  void start() {
    thread.setDaemon(true);
    thread.start();
  }

  /** Notes that the process is running, and returns the time. Any thread may call. */
  synchronized long tick() {
    long nowUs = clock.monotonicUs();
    long gapUs = nowUs - tickedAtUs;
    stalledUntilUs.replaceAll((limitUs, untilUs) -> gapUs > limitUs ? nowUs : untilUs);
    tickedAtUs = nowUs;
    return nowUs;
  }

  /** Begins to notice the stalls that matter to reads with this timeout. */
  synchronized void watchReadsOf(long timeoutUs) {
    stalledUntilUs.putIfAbsent(limitUs(timeoutUs), Long.MIN_VALUE);
    tickUs = Math.min(tickUs, limitUs(timeoutUs) / 2);
  }

  /** Returns whether such a stall has followed the {@link #tick} that gave this time. */
  synchronized boolean hasStalledSince(long sinceUs, long timeoutUs) {
    tick();
    return stalledUntilUs.getOrDefault(limitUs(timeoutUs), Long.MIN_VALUE) > sinceUs;
  }

  private static long limitUs(long timeoutUs) {
    return Math.max(LEAST_LIMIT_US, Math.min(MOST_LIMIT_US, timeoutUs / 2));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    Repeater.untilInterrupted(
        () -> {
          MICROSECONDS.sleep(tickUs);
          tick();
        });
  }
}
