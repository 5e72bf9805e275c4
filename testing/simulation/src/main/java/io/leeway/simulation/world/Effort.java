package io.leeway.simulation.world;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** The real processor time and memory that one simulated host has used. */
public final class Effort {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private long nanos;
  private long bytes;
  private long longestNanos;
  private boolean isMeasuring;

  static long threadNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  public long nanos() {
    return nanos;
  }

  public long allocatedBytes() {
    return bytes;
  }

  /** Returns the longest time for which one event or poll held the host's thread. */
  public long longestNanos() {
    return longestNanos;
  }

  void measure(Runnable work) {
    if (isMeasuring) {
      work.run();
      return;
    }
    isMeasuring = true;
    long bytesBefore = THREADS.getCurrentThreadAllocatedBytes();
    long before = THREADS.getCurrentThreadCpuTime();
    work.run();
    long taken = THREADS.getCurrentThreadCpuTime() - before;
    nanos += taken;
    longestNanos = Math.max(longestNanos, taken);
    bytes += THREADS.getCurrentThreadAllocatedBytes() - bytesBefore;
    isMeasuring = false;
  }
}
