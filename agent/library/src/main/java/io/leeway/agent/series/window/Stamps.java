package io.leeway.agent.series.window;

import static io.leeway.agent.series.SampleNotes.NO_STAMP;

import io.leeway.agent.series.SampleNotes;
import io.leeway.agent.series.value.Origins;
import io.leeway.agent.series.value.Transfer;

/** The latest timestamp of each series whose input dates its samples, as one with a cache does. */
final class Stamps {
  /** How a sample's timestamp compares with that of the series' sample before. */
  enum Order {
    /** The sample is a new one. So is any that has no timestamp. */
    LATER,
    /** The input has shown this sample already. */
    SAME,
    /** The input's clock has gone back, so the time between the two is unknown. */
    EARLIER
  }

  private long[] lastUs = {};

  /** The least time between two samples of each series, where that is positive. It is not saved. */
  private long[] stepUs = {};

  /** Returns how long a new sample was in coming, or 0 if the series is always half as slow. */
  long stallUs(int series, SampleNotes notes) {
    long stampUs = notes.stampUs(series);
    long gapUs = stampUs == NO_STAMP || lastUs[series] == NO_STAMP ? 0 : stampUs - lastUs[series];
    long usualUs = stepUs.length == 0 ? 0 : Math.max(0, stepUs[series]);
    return gapUs / 2 > usualUs ? gapUs : 0;
  }

  /** Notes the timestamp of a sample that is present. */
  Order advance(int series, SampleNotes notes) {
    long stampUs = notes.stampUs(series);
    if (stampUs == NO_STAMP) {
      return Order.LATER;
    }
    long beforeUs = lastUs[series];
    lastUs[series] = stampUs;
    if (stampUs == beforeUs) {
      return Order.SAME;
    }
    if (stepUs.length == 0) {
      stepUs = new long[lastUs.length];
    }
    long gapUs = beforeUs == NO_STAMP ? 0 : stampUs - beforeUs;
    if (gapUs > 0 && (stepUs[series] <= 0 || gapUs < stepUs[series])) {
      stepUs[series] = gapUs;
    }
    return stampUs > beforeUs ? Order.LATER : Order.EARLIER;
  }

  void transfer(Transfer state) {
    lastUs = state.of(lastUs);
  }

  void rearrange(int[] origins) {
    lastUs = Origins.rearranged(lastUs, origins);
    stepUs = stepUs.length == 0 ? stepUs : Origins.rearranged(stepUs, origins);
  }
}
