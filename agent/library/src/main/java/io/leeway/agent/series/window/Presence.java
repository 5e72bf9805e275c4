package io.leeway.agent.series.window;

import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.Transfer;
import io.leeway.agent.series.value.Values;
import java.util.Arrays;

/** When each series came and went, which the stretches of a {@link Delay} are too long to tell. */
final class Presence {
  private static final int MOST_CHANGES = 256;
  private static final long[] NEVER_SEEN = {Long.MIN_VALUE};

  /**
   * For each series, the time from which this is known, and then its comings and goings in turn.
   */
  private long[][] timesUs = {};

  private long lastAtUs = Long.MIN_VALUE;
  private long cells;

  /** Takes a sample. A change is dated halfway back to the sample before. */
  void take(Values values, long atUs) {
    long changeUs = lastAtUs == Long.MIN_VALUE ? lastAtUs : lastAtUs + (atUs - lastAtUs + 1) / 2;
    lastAtUs = atUs;
    for (int i = 0; i < timesUs.length; i++) {
      int length = timesUs[i].length;
      if (values.isPresent(i) != (length % 2 == 0)) {
        timesUs[i] = Arrays.copyOf(timesUs[i], length + 1);
        timesUs[i][length] = changeUs;
      }
    }
  }

  /** Leaves only the series that were present at a time, before which it may forget everything. */
  void keepThosePresentAt(long atUs, Values values) {
    cells = 0;
    for (int i = 0; i < timesUs.length; i++) {
      long[] own = timesUs[i];
      while (own.length > MOST_CHANGES || (own.length > 2 && own[2] <= atUs)) {
        own = Arrays.copyOfRange(own, 2, own.length);
      }
      timesUs[i] = own;
      cells += own.length + 3;
      if (atUs < own[0]) {
        values.set(i, Arithmetic.UNKNOWN);
      } else if (own.length == 1 || atUs < own[1]) {
        values.set(i, null);
      }
    }
  }

  void rearrange(int[] origins) {
    long[][] before = timesUs;
    timesUs = new long[origins.length][];
    Arrays.setAll(timesUs, i -> origins[i] < 0 ? NEVER_SEEN : before[origins[i]]);
  }

  void transfer(Transfer state) {
    lastAtUs = state.of(lastAtUs);
    Arrays.setAll(timesUs, i -> state.of(timesUs[i].clone()));
  }

  int cellsPerSeries() {
    return (int) (cells / Math.max(1, timesUs.length));
  }
}
