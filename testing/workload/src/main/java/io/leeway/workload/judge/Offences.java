package io.leeway.workload.judge;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Counts offences from any thread, and keeps a few examples of each kind. The debug log has all.
 */
final class Offences {
  private static final System.Logger LOG = System.getLogger(Offences.class.getName());
  private static final int EXAMPLES_OF_EACH = 3;

  private final Map<Offence, Integer> counts = new EnumMap<>(Offence.class);
  private final List<String> examples = new ArrayList<>();

  synchronized void add(Offence offence, Object culprit, String complaint) {
    Supplier<String> text = () -> offence.text() + ": " + complaint + ": " + culprit;
    LOG.log(System.Logger.Level.DEBUG, text);
    if (counts.merge(offence, 1, Integer::sum) <= EXAMPLES_OF_EACH) {
      examples.add(text.get());
    }
  }

  synchronized Map<Offence, Integer> counts() {
    return new EnumMap<>(counts);
  }

  synchronized List<String> examples() {
    return List.copyOf(examples);
  }
}
