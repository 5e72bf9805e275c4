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
