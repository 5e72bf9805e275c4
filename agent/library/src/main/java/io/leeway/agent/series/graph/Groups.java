package io.leeway.agent.series.graph;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.Copies;
import io.leeway.protocol.expression.LabelChoice;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** Numbers the groups that series fall into, by some of their labels, in the order first seen. */
final class Groups {
  private static final Copies<Labels> GROUPS = new Copies<>(8_191);

  private final LabelChoice choice;
  private final Map<Labels, Integer> numbers = new LinkedHashMap<>();

  Groups(LabelChoice choice) {
    this.choice = choice;
  }

  /** The number of each series' group. */
  int[] assign(Labels[] series) {
    return Arrays.stream(series).mapToInt(labels -> numberOf(groupOf(labels))).toArray();
  }

  Labels groupOf(Labels series) {
    if (choice.labels().isEmpty()) {
      return choice.mode() == LabelChoice.Mode.ONLY ? Labels.NONE : series;
    }
    Labels group = series.keeping(choice::keeps);
    return group.areOfAnInput() || group.length() > Copies.LONGEST_TEXT
        ? group
        : GROUPS.shared(group);
  }

  int numberOf(Labels group) {
    Integer known = numbers.putIfAbsent(group, numbers.size());
    return known == null ? numbers.size() - 1 : known;
  }

  int count() {
    return numbers.size();
  }

  Labels[] labels() {
    return numbers.keySet().toArray(Labels[]::new);
  }
}
