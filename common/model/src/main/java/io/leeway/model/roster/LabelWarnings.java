package io.leeway.model.roster;

import io.leeway.model.metric.Metric;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Warns of the names in a query that are probably not what was meant. Nothing from a query is kept
 * beyond one {@link Check}. Any thread may call.
 */
public final class LabelWarnings {
  private static final int MAX_PER_QUERY = 5;

  /** How many words one check may compare in search of near misses. Later warnings suggest none. */
  private static final int MAX_COMPARISONS = 100_000;

  /** Patterns draw on the same limit. One that is beyond it gets no warning. */
  private static final int STEPS_PER_COMPARISON = 25;

  /** Short labels, such as mode and node, are often alike by chance. */
  private static final int SHORTEST_SUSPECT = 5;

  private final LabelCounts counts = new LabelCounts();

  public Check against(Roster roster) {
    return new Check(roster);
  }

  /** Checks the queries of one request against one roster. For one thread. */
  public final class Check {
    private final Roster roster;
    private final Map<Matcher, List<String>> byMatcher = new HashMap<>();
    private final Map<String, Boolean> isGauge = new HashMap<>();
    private final Map<String, Integer> sourcesByLabel = new HashMap<>();
    private long comparisonsLeft = MAX_COMPARISONS;

    private Check(Roster roster) {
      this.roster = roster;
    }

    public List<String> of(Expression expression) {
      if (!expression.isAnswerable()) {
        return List.of("this query is no longer supported; put it again to see what to write");
      }
      Set<String> warnings = new LinkedHashSet<>();
      synchronized (counts) {
        counts.moveTo(roster);
        for (Term term : expression.terms().subList(0, expression.termsBeforeGuards())) {
          for (Matcher matcher : term.selector().matchers()) {
            if (!matcher.passesAbsent()) {
              warnings.addAll(byMatcher.computeIfAbsent(matcher, this::ofMatcher));
            }
          }
        }
        expression.by().forEach(label -> warnings.addAll(ofLabel(label)));
        if (!expression.schema().ofGauges()) {
          expression.labels().forEach(label -> warnings.addAll(ofLabelOnSeries(label, expression)));
        }
        expression.metrics().forEach(metric -> warnings.addAll(ofMetric(metric, expression)));
      }
      return warnings.stream().limit(MAX_PER_QUERY).toList();
    }

    /** Whether its names would be read differently if it were put again now. */
    public boolean isOutdated(Expression expression) {
      synchronized (counts) {
        counts.moveTo(roster);
        return !schemaNow(expression).equals(expression.schema().asStored());
      }
    }

    private Schema schemaNow(Expression expression) {
      return Schemas.of(expression, roster, this::isAnyonesGauge, this::mostHave);
    }

    private boolean isAnyonesGauge(String metric) {
      return isGauge.computeIfAbsent(metric, name -> Schemas.isGauge(name, roster));
    }

    private boolean mostHave(String label) {
      return label.equals(Schema.INSTANCE) || 2 * sourcesWith(label) > sourcesWith(Schema.ID);
    }

    private int sourcesWith(String label) {
      return sourcesByLabel.computeIfAbsent(label, counts::sourcesWith);
    }

    private List<String> ofMetric(String metric, Expression expression) {
      if (roster.metricIndex(metric) < 0) {
        return ofUndeclared(metric);
      }
      if (!expression.schema().asStored().ofGauges() && schemaNow(expression).ofGauges()) {
        return List.of(
            "%s is now a gauge, but is read as series; put the query again".formatted(metric));
      }
      if (!expression.schema().asStored().ofGauges()) {
        return List.of();
      } else if (!isAnyonesGauge(metric)) {
        return List.of("no source has the gauge " + metric);
      }
      return expression.schema().ofGauges() || roster.commonNames().hasGauges(List.of(metric))
          ? List.of()
          : List.of("some sources lack the gauge %s, so it is read as series".formatted(metric));
    }

    private List<String> ofUndeclared(String metric) {
      if (metric.contains(":")) {
        return List.of(
            metric + " looks like a recording rule; if so, write its expression instead");
      }
      Set<String> declared =
          roster.declaredMetrics().stream().map(Metric::name).collect(Collectors.toSet());
      String suggestion = suggestion(metric, declared);
      return suggestion.isEmpty() ? List.of() : List.of(metric + " is not declared" + suggestion);
    }

    /** The roster may have changed since the query was put, or the label may be misspelt. */
    private List<String> ofLabelOnSeries(String label, Expression expression) {
      int having = sourcesWith(label);
      int lacking = sourcesWith(Schema.ID) - having;
      if (!expression.schema().seriesLabels().contains(label)) {
        return List.of();
      } else if (having > 0 && !expression.schema().asStored().seriesLabels().contains(label)) {
        return List.of(
            "%d sources lack the label %s, so it is read from series, which costs more"
                .formatted(lacking, label));
      } else if (having > lacking
          && !label.equals(Schema.ID)
          && !expression.replacedLabels().contains(label)) {
        return List.of(
            "most sources now have the label %s; put the query again, and it will cost less"
                .formatted(label));
      }
      String suggestion =
          having > 0 || label.length() < SHORTEST_SUSPECT ? "" : suggestion(label, counts.labels());
      return suggestion.isEmpty()
          ? List.of()
          : List.of(
              "no source has the label %s, so it is read from series%s"
                  .formatted(label, suggestion));
    }

    private List<String> ofLabel(String label) {
      return counts.labels().contains(label)
          ? List.of()
          : List.of("no source has the label " + label + suggestion(label, counts.labels()));
    }

    private List<String> ofMatcher(Matcher matcher) {
      String label = matcher.label();
      Set<String> values = counts.valuesOf(label);
      if (values.isEmpty()) {
        return ofLabel(label);
      }
      List<String> named = matcher.namedValues();
      if (named.isEmpty()
          && canAfford(matcher, values)
          && values.stream().noneMatch(matcher::matches)) {
        return List.of("no source's %s matches the pattern in %s".formatted(label, matcher));
      }
      List<String> warnings = new ArrayList<>();
      for (String value : named) {
        // The empty value is how a selector asks whether a label is absent.
        if (!value.isEmpty() && !values.contains(value) && warnings.size() < MAX_PER_QUERY) {
          Matcher equality = new Matcher(label, Matcher.Operator.EQUALS, value);
          warnings.add("no source has " + equality + suggestion(value, values));
        }
      }
      return warnings;
    }

    /** A pattern is paid for before it is compiled, and again before it is run. */
    private boolean canAfford(Matcher matcher, Set<String> values) {
      return tryCompare(matcher.stepsToCompile() / STEPS_PER_COMPARISON)
          && tryCompare((long) matcher.instructions() * values.size() / STEPS_PER_COMPARISON);
    }

    private boolean tryCompare(long comparisons) {
      boolean affordable = comparisons <= comparisonsLeft;
      comparisonsLeft -= affordable ? comparisons : 0;
      return affordable;
    }

    private String suggestion(String word, Set<String> candidates) {
      if (!tryCompare(candidates.size())) {
        return "";
      }
      return Spelling.nearest(word, candidates).map("; did you mean %s?"::formatted).orElse("");
    }
  }
}
