package io.leeway.agent.series.graph;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.WorkBudget;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.NameSeries;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One matcher of a selector, made ready to be run on series. */
final class LabelTest {
  /** No budget is charged for the memory of a program, so only a small one is kept. */
  private static final int LONGEST_KEPT_PATTERN = 100;

  private final LabelMatcher matcher;
  private final String label;
  private final boolean isOfAPart;
  private final boolean isPattern;
  private final LabelMatcher.@Nullable Test kept;

  LabelTest(LabelMatcher matcher) {
    this.matcher = matcher;
    isOfAPart = matcher.label().startsWith(NameSeries.PART_OF);
    label = matcher.label().substring(isOfAPart ? NameSeries.PART_OF.length() : 0);
    isPattern =
        matcher.kind() == LabelMatcher.Kind.MATCHES
            || matcher.kind() == LabelMatcher.Kind.NOT_MATCHES;
    String value = matcher.value();
    boolean isSmall = value.length() <= LONGEST_KEPT_PATTERN && !value.contains("{");
    kept = isSmall ? matcher.compile() : null;
  }

  /** Returns a test for one pass over some series, which runs a pattern once for each value. */
  Predicate<Labels> begin(WorkBudget budget) {
    Predicate<String> test = (kept == null ? matcher.compile() : kept).meteredBy(budget::spend);
    if (!isPattern) {
      return series -> test.test(valueIn(series));
    }
    Map<String, Boolean> outcomes = new HashMap<>();
    return series -> {
      String value = valueIn(series);
      Boolean outcome = outcomes.get(value);
      if (outcome == null) {
        outcome = test.test(value);
        outcomes.put(value, outcome);
      }
      return outcome;
    };
  }

  private String valueIn(Labels series) {
    return isOfAPart ? NameSeries.partOf(series.get(label)) : series.get(label);
  }
}
