package io.leeway.agent.series;

import java.util.Arrays;

/** When each series of one node was first among them. */
final class Arrivals {
  private Labels[] series = Node.NO_SERIES;
  private long[] atUs = {};

  void note(Node node, long nowUs) {
    if (node.series != series) {
      long[] before = atUs;
      atUs =
          Arrays.stream(Origins.of(node.series, series))
              .mapToLong(origin -> origin < 0 ? nowUs : before[origin])
              .toArray();
      series = node.series;
    }
  }

  long atUs(int index) {
    return atUs[index];
  }

  /**
   * Returns the latest arrival of a series that has a value, or {@link Long#MIN_VALUE}. One that
   * has none is taken to be still to arrive.
   */
  long latestUs(Node node, long nowUs) {
    long latestUs = Long.MIN_VALUE;
    for (int i = 0; i < atUs.length; i++) {
      if (node.values.isPresent(i)) {
        latestUs = Math.max(latestUs, atUs[i]);
      } else {
        atUs[i] = nowUs;
      }
    }
    return latestUs;
  }
}
