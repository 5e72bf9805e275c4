package io.leeway.daemon;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.agent.Repeater;
import io.leeway.protocol.time.Clock;

/** Notices when the whole process has stood still, so that no exporter is blamed for that time. */
final class StallDetector implements AutoCloseable {
  private static final long TICK_US = 250_000;
  private static final long SHORTEST_STALL_US = 1_000_000;

  private final Clock clock;
  private final Thread thread = new Thread(this::run, "stalls");
  private long tickedAtUs;
  private long stalledUntilUs = Long.MIN_VALUE;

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
    stalledUntilUs = nowUs - tickedAtUs > SHORTEST_STALL_US ? nowUs : stalledUntilUs;
    tickedAtUs = nowUs;
    return nowUs;
  }

  /** Returns whether a stall has followed the {@link #tick} that gave this time. */
  synchronized boolean hasStalledSince(long sinceUs) {
    tick();
    return stalledUntilUs > sinceUs;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    Repeater.untilInterrupted(
        () -> {
          MICROSECONDS.sleep(TICK_US);
          tick();
        });
  }
}
