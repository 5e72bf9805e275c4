package io.leeway.model.roster;

import io.leeway.model.metric.Metric;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Liveness;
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
        for (Term term : expression.terms()) {
          for (Matcher matcher : term.selector().matchers()) {
            if (Liveness.isOfLeases(term) || isMeantOfServers(matcher.label(), expression)) {
              warnings.addAll(byMatcher.computeIfAbsent(matcher, this::ofMatcher));
            }
          }
        }
        expression.by().stream()
            .filter(label -> isMeantOfServers(label, expression))
            .forEach(label -> warnings.addAll(ofLabel(label)));
        expression.labels().stream()
            .filter(label -> !isMeantOfServers(label, expression))
            .forEach(label -> warnings.addAll(ofLabelOnSeries(label)));
        expression.metrics().stream()
            .filter(metric -> roster.metricIndex(metric) < 0)
            .forEach(metric -> warnings.addAll(ofUndeclared(metric)));
        if (expression.isOfGauges()) {
          expression.terms().forEach(term -> warnings.addAll(ofGauge(term)));
        }
      }
      return warnings.stream().limit(MAX_PER_QUERY).toList();
    }

    /** A label that some server lacks may be meant of series, unless the metrics are gauges. */
    private boolean isMeantOfServers(String label, Expression expression) {
      return (sourcesWith(label) > 0 && sourcesWith(label) == sourcesWith(Schema.ID))
          || (expression.isOfGauges() && expression.metrics().stream().allMatch(this::isGauge));
    }

    private boolean isGauge(String metric) {
      return isGauge.computeIfAbsent(
          metric,
          name ->
              roster.sources() == 0
                  || roster.zones().stream()
                      .flatMap(zone -> zone.members().stream())
                      .anyMatch(member -> member.metrics().includes(name)));
    }

    private int sourcesWith(String label) {
      return sourcesByLabel.computeIfAbsent(label, counts::sourcesWith);
    }

    private List<String> ofGauge(Term term) {
      return isGauge(term.metric()) || !roster.commonNames().allGiveGaugeTo(term)
          ? List.of()
          : List.of("no source has the gauge " + term.metric());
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

    /** A few servers may have been left without the label, or it may be misspelt. */
    private List<String> ofLabelOnSeries(String label) {
      int having = sourcesWith(label);
      int lacking = sourcesWith(Schema.ID) - having;
      if (having > lacking) {
        return List.of(
            "%d sources lack the label %s, so it is read from series, which costs more"
                .formatted(lacking, label));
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
