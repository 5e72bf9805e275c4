package io.leeway.model.query;

import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Ranking;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The value that a query asks for, apart from how well and how often.
 *
 * @param syntax as it was written
 * @param formula over the terms' results, for one group of members
 * @param terms either all of gauges, or all of series
 * @param uses one for each term
 * @param by the server labels whose values divide the members into groups; none for one group
 */
public record Expression(
    Syntax syntax,
    Schema schema,
    Formula formula,
    List<Term> terms,
    List<Use> uses,
    List<String> by) {

  /**
   * What the query makes of a term. An average is the term divided by its members, and so shares it
   * with the sum.
   */
  public record Use(Aggregate aggregate, Need need) {}

  public boolean isOfGauges() {
    return terms.get(0).isOfGauge();
  }

  /** Whether it is of gauges, or is read as series only because some server makes that wrong. */
  public boolean wasPutAsGauges() {
    return terms.get(0).metricOfMembers() != null;
  }

  /** Whether it would be a query of gauges if every server had its metrics as gauges. */
  public boolean isPlain() {
    try {
      return isOfGauges() || Splitter.split(syntax, Schema.GAUGES).isOfGauges();
    } catch (QuerySyntaxException onlyOfSeries) {
      return false;
    }
  }

  /** How many of the terms come before the {@linkplain Need#GUARD guards}. */
  public int termsBeforeGuards() {
    int count = uses.size();
    while (uses.get(count - 1).need() == Need.GUARD) {
      count--;
    }
    return count;
  }

  /** Null unless it is just one aggregate of a gauge. */
  public @Nullable Aggregate aggregate() {
    Formula ranked = formula instanceof Ranking ranking ? ranking.operand() : formula;
    return isOfGauges() && ranked instanceof Formula.Leaf ? uses.get(0).aggregate() : null;
  }

  /** False if an earlier release stored it, and this one would refuse it. */
  public boolean isAnswerable() {
    return !formula.equals(Terms.UNKNOWN);
  }

  /** Whether its members are divided into groups. */
  public boolean isGrouped() {
    return !by.isEmpty();
  }

  /** Whether its answers have groups, by the labels of servers or of series. */
  public boolean hasLabels() {
    return isGrouped() || !formula.labels().isEmpty();
  }

  public boolean isRanking() {
    return formula instanceof Ranking;
  }

  /** The metrics that it names. */
  public List<String> metrics() {
    return partsOfKind(Syntax.Series.class).map(Syntax.Series::metric).distinct().toList();
  }

  /** The labels that it tests or groups by. */
  public List<String> labels() {
    return Shapes.namedLabels(syntax);
  }

  /** The labels that it sets with {@code label_replace}. */
  public List<String> replacedLabels() {
    return partsOfKind(Syntax.Apply.class)
        .filter(call -> Shapes.isCallOf(call, "label_replace"))
        .map(call -> Functions.textsOf(call).get(0))
        .toList();
  }

  /** The same question, asked of the one group whose members have these labels. */
  public Expression ofGroup(Map<String, String> labels) {
    List<Term> narrowed = terms.stream().map(term -> term.ofGroup(labels)).toList();
    return new Expression(syntax, schema, formula, narrowed, uses, List.of());
  }

  @Override
  public String toString() {
    return syntax.toString();
  }

  private <T> Stream<T> partsOfKind(Class<T> kind) {
    return syntax.parts().filter(kind::isInstance).map(kind::cast);
  }
}
