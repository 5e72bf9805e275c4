package io.leeway.model.roster;

import io.leeway.model.query.Expression;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Warns of the labels and values that a query names and no source has. Nothing from a query is kept
 * beyond one {@link Check}. Any thread may call.
 */
public final class LabelWarnings {
  private static final int MAX_PER_QUERY = 5;

  /** How many words one check may compare in search of near misses. Later warnings suggest none. */
  private static final int MAX_COMPARISONS = 100_000;

  private final LabelCounts counts = new LabelCounts();

  public Check against(Roster roster) {
    return new Check(roster);
  }

  /** Checks the queries of one request against one roster. For one thread. */
  public final class Check {
    private final Roster roster;
    private final Map<Matcher, List<String>> byMatcher = new HashMap<>();
    private int comparisonsLeft = MAX_COMPARISONS;

    private Check(Roster roster) {
      this.roster = roster;
    }

    public List<String> of(Expression expression) {
      Set<String> warnings = new LinkedHashSet<>();
      synchronized (counts) {
        counts.moveTo(roster);
        for (Term term : expression.terms()) {
          for (Matcher matcher : term.selector().matchers()) {
            warnings.addAll(byMatcher.computeIfAbsent(matcher, this::ofMatcher));
          }
        }
        expression.by().forEach(label -> warnings.addAll(ofLabel(label)));
      }
      return warnings.stream().limit(MAX_PER_QUERY).toList();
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
      if (named.isEmpty() && values.stream().noneMatch(matcher::matches)) {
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

    private String suggestion(String word, Set<String> candidates) {
      if (candidates.size() > comparisonsLeft) {
        return "";
      }
      comparisonsLeft -= candidates.size();
      return Spelling.nearest(word, candidates).map("; did you mean %s?"::formatted).orElse("");
    }
  }
}
