package io.leeway.bench.fleet;

import io.leeway.protocol.time.Clock;
import io.leeway.workload.Fault;
import io.leeway.workload.Outline;
import java.util.concurrent.locks.LockSupport;

/**
 * A run's schedule, and the clock by which it is kept and recorded. That clock is set once from the
 * wall clock and then follows the monotonic one, so a test may step the wall clock under it.
 */
public record Timeline(long startUs, Outline outline) {
  private static final long WALL_MINUS_MONOTONIC_US = measureOffsetUs();

  /** Microseconds since the Unix epoch. */
  public static long nowUs() {
    return Clock.SYSTEM.monotonicUs() + WALL_MINUS_MONOTONIC_US;
  }

  public static void sleepUntil(long instantUs) throws InterruptedException {
    for (long leftUs = instantUs - nowUs(); leftUs > 0; leftUs = instantUs - nowUs()) {
      LockSupport.parkNanos(leftUs * 1_000);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }

  public long stepAtUs(long step) {
    return startUs + step * outline.stepUs();
  }

  /** Returns whether the schedule has the fault under way now. */
  public boolean isDuring(Fault fault) {
    long nowUs = nowUs();
    return stepAtUs(fault.step()) <= nowUs && nowUs < stepAtUs(fault.endStep());
  }

  public long warmUs() {
    return stepAtUs(outline.warmupSteps());
  }

  public long endUs() {
    return stepAtUs(outline.steps());
  }

  /** Of many readings of the wall clock, takes the one that was least interrupted. */
  private static long measureOffsetUs() {
    long offsetUs = 0;
    long shortestUs = Long.MAX_VALUE;
    for (int attempt = 0; attempt < 1_000; attempt++) {
      long beforeUs = Clock.SYSTEM.monotonicUs();
      long wallUs = Clock.SYSTEM.wallUs();
      long tookUs = Clock.SYSTEM.monotonicUs() - beforeUs;
      if (tookUs < shortestUs) {
        shortestUs = tookUs;
        offsetUs = wallUs - beforeUs - tookUs / 2;
      }
    }
    return offsetUs;
  }
}
