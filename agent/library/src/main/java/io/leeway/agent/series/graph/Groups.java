package io.leeway.agent.series.graph;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.Copies;
import io.leeway.protocol.expression.LabelChoice;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Numbers the groups that series fall into, by some of their labels, in the order first seen. */
final class Groups {
  private static final Copies<Labels> GROUPS = new Copies<>(8_191);

  private final LabelChoice choice;
  private final Map<Labels, Integer> numbers = new LinkedHashMap<>();

  /** If it keeps only one label, the value of that is enough to find a group again. */
  private final @Nullable String soleName;

  private final Map<String, Labels> byValue = new HashMap<>();

  Groups(LabelChoice choice) {
    this.choice = choice;
    boolean keepsOne = choice.mode() == LabelChoice.Mode.ONLY && choice.labels().size() == 1;
    this.soleName = keepsOne ? choice.labels().get(0) : null;
  }

  /** The number of each series' group. */
  int[] assign(Labels[] series) {
    int[] groups = new int[series.length];
    Arrays.setAll(groups, i -> numberOf(groupOf(series[i])));
    return groups;
  }

  Labels groupOf(Labels series) {
    if (choice.labels().isEmpty()) {
      return choice.mode() == LabelChoice.Mode.ONLY ? Labels.NONE : series;
    }
    String value = soleName == null ? null : series.get(soleName);
    Labels known = value == null ? null : byValue.get(value);
    if (known != null) {
      return known;
    }
    Labels group = sharedCopyOf(series.keeping(choice::keeps));
    if (value != null) {
      byValue.put(value, group);
    }
    return group;
  }

  private static Labels sharedCopyOf(Labels group) {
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
