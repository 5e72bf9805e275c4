package io.leeway.agent.series;

import static io.leeway.agent.series.SampleNotes.NO_STAMP;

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
    return stampUs > beforeUs ? Order.LATER : Order.EARLIER;
  }

  void transfer(Transfer state) {
    lastUs = state.of(lastUs);
  }

  void rearrange(int[] origins) {
    lastUs = Origins.rearranged(lastUs, origins);
  }
}
