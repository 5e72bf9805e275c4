package io.leeway.server.series;

import java.util.stream.LongStream;

/** Evenly spaced instants, from the start to no later than the end. */
public record Steps(long startUs, long endUs, long stepUs) {
  /** Prometheus's own limit, which Grafana keeps to. */
  private static final long MAX_STEPS = 11_000;

  public Steps {
    if (endUs < startUs || stepUs <= 0) {
      throw new IllegalArgumentException(
          "give an end no earlier than the start, and a step above 0");
    }
    if ((endUs - startUs) / stepUs > MAX_STEPS) {
      throw new IllegalArgumentException(
          "that is over " + MAX_STEPS + " steps; give a longer step");
    }
  }

  public static Steps only(long instantUs) {
    return new Steps(instantUs, instantUs, 1);
  }

  public int count() {
    return (int) ((endUs - startUs) / stepUs) + 1;
  }

  /** Returns how many of its instants are before a time. */
  int countBefore(long atUs) {
    return atUs <= startUs ? 0 : (int) Math.min(count(), (atUs - startUs - 1) / stepUs + 1);
  }

  long instantUs(int step) {
    return startUs + step * stepUs;
  }

  long lastUs() {
    return endUs - (endUs - startUs) % stepUs;
  }

  /** Its instants from one time, and before another. */
  public long[] between(long fromUs, long untilUs) {
    long stepsBefore = -Math.floorDiv(-Math.max(0, fromUs - startUs), stepUs);
    long lastUs = Math.min(lastUs(), untilUs - 1);
    return LongStream.iterate(
            startUs + stepsBefore * stepUs, atUs -> atUs <= lastUs, atUs -> atUs + stepUs)
        .toArray();
  }
}
