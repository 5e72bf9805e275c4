package io.leeway.model.query;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The value that a query asks for, apart from how well and how often.
 *
 * @param terms one, or the numerator and the denominator of a ratio of sums
 * @param by the labels whose values divide the members into groups; none for one value over all
 */
public record Expression(Aggregate aggregate, List<Term> terms, List<String> by) {
  public boolean isRatio() {
    return terms.size() == 2;
  }

  public boolean isGrouped() {
    return !by.isEmpty();
  }

  /** The same question, asked of the one group whose members have these labels. */
  public Expression ofGroup(Map<String, String> labels) {
    return new Expression(
        aggregate, terms.stream().map(term -> term.ofGroup(labels)).toList(), List.of());
  }

  @Override
  public String toString() {
    String grouping = isGrouped() ? " by (" + String.join(", ", by) + ")" : "";
    return terms.stream().map(term -> spell(term) + grouping).collect(Collectors.joining(" / "));
  }

  /** An average shares its term with the sum. */
  private String spell(Term term) {
    return aggregate == Aggregate.AVG ? "avg(" + term.series() + ")" : term.toString();
  }
}
