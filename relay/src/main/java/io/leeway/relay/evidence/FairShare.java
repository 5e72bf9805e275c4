package io.leeway.relay.evidence;

import java.util.Arrays;

/** Divides a total among some demands so that only the largest are cut. */
final class FairShare {
  static final int UNLIMITED = Integer.MAX_VALUE;

  private FairShare() {}

  /** Returns the limit on each demand that keeps their sum within a total. */
  static int of(int[] demands, int total) {
    long sum = 0;
    for (int demand : demands) {
      sum += demand;
    }
    if (sum <= total) {
      return UNLIMITED;
    }
    int[] rising = demands.clone();
    Arrays.sort(rising);
    int left = total;
    int served = 0;
    while (rising[served] <= left / (rising.length - served)) {
      left -= rising[served++];
    }
    return left / (rising.length - served);
  }
}
