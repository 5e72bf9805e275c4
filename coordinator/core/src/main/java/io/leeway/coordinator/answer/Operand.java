package io.leeway.coordinator.answer;

import io.leeway.model.formula.HistogramQuantile;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Sample;
import io.leeway.model.formula.Vector;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Need;
import io.leeway.model.query.Term;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/** One term's result, as a formula reads it: over all its members, and over those that reported. */
public record Operand(Vector overAll, Vector overReported, TermResult result) {
  /** Reads the result of the expression's term with this index. */
  public static Operand of(TermResult result, Expression expression, int index) {
    Term term = expression.terms().get(index);
    Expression.Use use = expression.uses().get(index);
    Aggregate aggregate = use.aggregate();
    if (result.members() == 0
        && term.metricOfMembers() != null
        && !term.hasKeys()
        && aggregate.isZeroWhenEmpty()
        && use.need() == Need.REQUIRED) {
      Vector zero = Vector.of(Sample.certain(Range.exactly(0)));
      return new Operand(zero, zero, result);
    }
    boolean isHistogram =
        !term.isOfHistogram()
            && term.keys().contains(HistogramQuantile.EDGE)
            && expression.formula().parts().anyMatch(HistogramQuantile.class::isInstance);
    UnaryOperator<KeyedSummary> prepare =
        summary ->
            isHistogram ? HistogramQuantile.doubtPartialBuckets(summary, term.keys()) : summary;
    boolean averages = aggregate == Aggregate.AVG;
    Vector overAll =
        vectorOf(prepare.apply(result.overAll()), term, averages ? result.members() : 1);
    Vector overReported =
        result.missing() == 0
            ? overAll
            : vectorOf(
                prepare.apply(result.overReported()),
                term,
                averages ? result.summary().reporting() : 1);
    return new Operand(overAll, overReported, result);
  }

  int members() {
    return result.members();
  }

  MissingMembers missingMembers() {
    return result.missingMembers();
  }

  boolean isBlank() {
    return result.isBlank();
  }

  private static Vector vectorOf(KeyedSummary summary, Term term, int divisor) {
    if (!term.hasKeys()) {
      KeyedValue only = summary.get(Key.NONE);
      return Vector.of(only == null ? null : sampleOf(only, divisor));
    }
    Map<Labels, Sample> listed = new HashMap<>(2 * summary.listed().size());
    for (KeyedValue value : summary.listed()) {
      listed.put(term.labelsOf(value.key().values()), sampleOf(value, divisor));
    }
    return new Vector(
        listed, summary.unlisted() == null ? null : sampleOf(summary.unlisted(), divisor));
  }

  private static Sample sampleOf(KeyedValue value, int divisor) {
    Range range = divisor == 1 ? value.range() : value.range().dividedBy(divisor);
    return value.surely() > 0 ? Sample.certain(range) : Sample.possible(range);
  }
}
