package io.leeway.workload.judge;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts offences from any thread, and keeps a few examples of each kind. */
final class Offences {
  private static final int EXAMPLES_OF_EACH = 3;

  private final Map<Offence, Integer> counts = new EnumMap<>(Offence.class);
  private final List<String> examples = new ArrayList<>();

  synchronized void add(Offence offence, Object culprit, String complaint) {
    if (counts.merge(offence, 1, Integer::sum) <= EXAMPLES_OF_EACH) {
      examples.add(offence.text() + ": " + complaint + ": " + culprit);
    }
  }

  synchronized Map<Offence, Integer> counts() {
    return new EnumMap<>(counts);
  }

  synchronized List<String> examples() {
    return List.copyOf(examples);
  }
}
