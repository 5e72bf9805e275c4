package io.leeway.agent.series;

import io.leeway.protocol.expression.LabelChoice;
import java.util.LinkedHashMap;
import java.util.Map;

/** Numbers the groups that series fall into, by some of their labels, in the order first seen. */
final class Groups {
  private final LabelChoice choice;
  private final Map<Labels, Integer> numbers = new LinkedHashMap<>();

  Groups(LabelChoice choice) {
    this.choice = choice;
  }

  /** The number of each series' group. */
  int[] assign(Labels[] series) {
    int[] groups = new int[series.length];
    for (int i = 0; i < series.length; i++) {
      groups[i] = numbers.computeIfAbsent(series[i].keeping(choice::keeps), it -> numbers.size());
    }
    return groups;
  }

  int count() {
    return numbers.size();
  }

  Labels[] labels() {
    return numbers.keySet().toArray(Labels[]::new);
  }
}
