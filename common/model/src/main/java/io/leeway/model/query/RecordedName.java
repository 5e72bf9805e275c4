package io.leeway.model.query;

import io.leeway.model.formula.Labels;
import io.leeway.model.reduction.Reduction;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.NameSeries;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.Texts;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * A recorded name that was written out in a query, with the tests by which the query read it. Large
 * patterns are left out of those, since a coordinator tries each test on what servers give.
 */
public record RecordedName(String metric, Selector tests) {
  private static final int MOST_TESTS = 4;
  private static final int MOST_INSTRUCTIONS = 200;
  private static final SeriesSelector NAMES_WITH_A_COLON =
      SeriesSelector.of(
          NameSeries.METRICS,
          new Matcher(NameSeries.WORD, Matcher.Operator.MATCHES, NameSeries.WITH_A_COLON)
              .forAgents(NameSeries.WORD));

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
   * Returns the term whose groups show what servers give under it. Most recorded names have a
   * colon, and few of servers' do, so one list of those serves them all.
   */
  public Term watch() {
    SortedSet<String> by = new TreeSet<>();
    tests.matchers().forEach(test -> by.add(test.label()));
    if (isListed()) {
      by.remove(Schema.INSTANCE);
      by.add(NameSeries.WORD);
    }
    SeriesSelector series = isListed() ? NAMES_WITH_A_COLON : SeriesSelector.of(metric);
    Aggregation any = Aggregation.of(Aggregation.Function.GROUP, series, by.toArray(String[]::new));
    return new Term(Reduction.MAX, any, new Selector(List.of()));
  }

  /** Returns what the groups of its watch that concern it have as {@link NameSeries#WORD}. */
  public String word() {
    return isListed() ? metric : "";
  }

  /** Returns whether such a group may pass its tests. A list has only the servers' labels. */
  public boolean mayRead(Labels group) {
    for (Matcher test : tests.matchers()) {
      String value = group.get(test.label());
      if (!(isListed() && value.isEmpty()) && !test.accepts(value)) {
        return false;
      }
    }
    return true;
  }

  private boolean isListed() {
    return metric.contains(":");
  }

  @Override
  public String toString() {
    return Texts.name(metric) + tests;
  }
}
