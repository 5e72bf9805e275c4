package io.leeway.model.query;

import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.Texts;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * A recorded name that was written out in a query, with the tests by which the query read it. Large
 * patterns are left out of those, since a coordinator tries each test on what servers give.
 */
public record RecordedName(String metric, Selector tests) {
  private static final int MOST_TESTS = 4;
  private static final int MOST_INSTRUCTIONS = 200;

  public RecordedName {
    metric = SeriesSelector.of(metric).metric();
    tests =
        new Selector(
            tests.matchers().stream()
                .filter(it -> it.instructions() <= MOST_INSTRUCTIONS)
                .limit(MOST_TESTS)
                .toList());
  }

  /**
   * Returns whether a job's series on a server may pass its tests.
   *
   * @param serverLabels gives the empty text for a label that the server lacks
   */
  public boolean mayRead(UnaryOperator<String> serverLabels, Map<String, String> jobLabels) {
    for (Matcher test : tests.matchers()) {
      String own = serverLabels.apply(test.label());
      String value = own.isEmpty() ? jobLabels.get(test.label()) : own;
      if (value != null && !test.accepts(value)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public String toString() {
    return Texts.name(metric) + tests;
  }
}
