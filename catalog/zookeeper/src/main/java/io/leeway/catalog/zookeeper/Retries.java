package io.leeway.catalog.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.lang.management.ManagementFactory;

/**
 * Paces one thread's attempts to reach a member.
 *
 * <p>With TLS an attempt is a handshake, and on a busy machine those would starve the very election
 * that is awaited. So the thread sleeps in proportion to the CPU time that it used. Time spent
 * waiting for a distant or silent member counts towards that sleep.
 */
final class Retries {
  private static final int REST_PER_WORK = 8;

  /** Waiting for a tenth of the outage so far makes no outage more than a tenth longer. */
  private static final int OUTAGE_PER_GAP = 10;

  private static final long MIN_REST_NS = MILLISECONDS.toNanos(20);
  private static final long MAX_REST_NS = MILLISECONDS.toNanos(500);

  private final long firstAttemptNs = System.nanoTime();
  private long attemptNs = firstAttemptNs;
  private long workedNs = threadWorkNs();

  /** Returns when it is time for the next attempt. */
  void rest() throws InterruptedException {
    long nowNs = System.nanoTime();
    long forWorkNs = REST_PER_WORK * (threadWorkNs() - workedNs);
    long gapNs = Math.min(MAX_REST_NS, (nowNs - firstAttemptNs) / OUTAGE_PER_GAP);
    long forOutageNs = gapNs - (nowNs - attemptNs);
    long restNs = Math.max(MIN_REST_NS, Math.max(forWorkNs, forOutageNs));
    NANOSECONDS.sleep(Math.min(MAX_REST_NS, restNs));
    attemptNs = System.nanoTime();
    workedNs = threadWorkNs();
  }

  private static long threadWorkNs() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
