package io.leeway.agent.series;

import io.leeway.agent.series.Scrape.Family;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Some series of one metric, while a scrape is being built. */
final class Gathered {
  final List<Labels> series = new ArrayList<>();
  final Map<Integer, Range> residuals = new HashMap<>();
  final List<Labels> falls = new ArrayList<>();
  final Map<Integer, Long> stampsUs = new HashMap<>();
  double[] values = new double[4];

  /** Whether no expression needs them, so that they are only recorded. */
  final boolean isSpare;

  long bytes;

  Gathered(boolean isSpare) {
    this.isSpare = isSpare;
  }

  void add(Labels labels, double value) {
    if (series.size() == values.length) {
      values = Arrays.copyOf(values, 2 * values.length);
    }
    values[series.size()] = value;
    series.add(labels);
    bytes += labels.bytes();
  }

  void stampLast(long sampledAtUs) {
    stampsUs.put(series.size() - 1, sampledAtUs);
  }

  Family toFamily() {
    return new Family(series, values, values, residuals, falls, stampsUs, null);
  }
}
