package io.leeway.coordinator.answer;

import static java.util.Objects.requireNonNull;

import io.leeway.model.formula.HistogramQuantile;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Sample;
import io.leeway.model.formula.Truth;
import io.leeway.model.formula.Vector;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Need;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.ReportedNaN;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One term's result, as a formula reads it: over all its members, and over those that reported. */
public record Operand(Vector overAll, Vector overReported, TermResult result) {
  /** Reads the result of the expression's term with this index. */
  public static Operand of(TermResult result, Expression expression, int index) {
    Term term = expression.terms().get(index);
    Aggregate aggregate = expression.uses().get(index).aggregate();
    if (result.members() == 0 && !term.hasKeys() && isZeroWhenEmpty(expression, index)) {
      Vector zero = Vector.of(Sample.certain(Range.exactly(0)));
      return new Operand(zero, zero, result);
    }
    boolean isHistogram =
        !term.isOfHistogram()
            && term.keys().contains(HistogramQuantile.EDGE)
            && expression.formula().parts().anyMatch(HistogramQuantile.class::isInstance);
    Set<Key> doubted = keysThatMayBeNaN(result, term, expression.isRanking());
    UnaryOperator<KeyedSummary> prepare =
        summary ->
            opened(
                isHistogram ? HistogramQuantile.doubtPartialBuckets(summary, term.keys()) : summary,
                doubted);
    boolean averages = aggregate == Aggregate.AVG;
    Vector overAll =
        vectorOf(
            prepare.apply(result.overAll()), term, averages ? result.counts().overAll() : null);
    Vector overReported =
        result.missing() == 0
            ? overAll
            : vectorOf(
                prepare.apply(result.overReported()),
                term,
                averages ? result.counts().overReported() : null);
    return new Operand(overAll, overReported, result);
  }

  /**
   * A group of gauges exists if any term has members in it. Where agents make the groups, each sum
   * and count is given those that only other terms have.
   */
  static List<Operand> withZerosOfEmptyGroups(List<Operand> all, Expression expression) {
    Map<Labels, Truth> groups = new HashMap<>();
    for (Operand operand : all.subList(0, expression.termsBeforeGuards())) {
      operand
          .overReported
          .listed()
          .forEach((labels, sample) -> groups.merge(labels, sample.exists(), Truth::or));
    }
    List<Operand> filled = new ArrayList<>(all);
    for (int index = 0; index < all.size(); index++) {
      Operand term = all.get(index);
      if (expression.terms().get(index).hasKeys() && isZeroWhenEmpty(expression, index)) {
        filled.set(
            index,
            new Operand(
                withZeros(term.overAll, groups),
                withZeros(term.overReported, groups),
                term.result));
      }
    }
    return filled;
  }

  private static Vector withZeros(Vector vector, Map<Labels, Truth> groups) {
    Map<Labels, Sample> listed = new HashMap<>(vector.listed());
    groups.forEach(
        (labels, exists) -> {
          Sample own = vector.get(labels);
          if (own == null) {
            listed.put(labels, new Sample(Range.exactly(0), exists, Truth.TRUE));
          } else if (own.exists() != Truth.TRUE) {
            Range range = own.range() == null ? null : own.range().hull(Range.exactly(0));
            listed.put(labels, new Sample(range, exists.or(own.exists()), Truth.TRUE));
          }
        });
    return new Vector(listed, vector.unlisted());
  }

  /** Only a gauge's sum or count is, and not where the query says what the lack of series means. */
  private static boolean isZeroWhenEmpty(Expression expression, int index) {
    Expression.Use use = expression.uses().get(index);
    return expression.terms().get(index).metricOfMembers() != null
        && use.aggregate().isZeroWhenEmpty()
        && use.need() == Need.REQUIRED;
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

  private static Vector vectorOf(KeyedSummary summary, Term term, @Nullable Range divisor) {
    if (!term.hasKeys()) {
      KeyedValue only = summary.get(Key.NONE);
      return Vector.of(only == null ? null : sampleOf(only, term, divisor));
    }
    Map<Labels, Sample> listed = new HashMap<>(2 * summary.listed().size());
    for (KeyedValue value : summary.listed()) {
      listed.put(term.labelsOf(value.key().values()), sampleOf(value, term, divisor));
    }
    return new Vector(
        listed, summary.unlisted() == null ? null : sampleOf(summary.unlisted(), term, divisor));
  }

  private static Sample sampleOf(KeyedValue value, Term term, @Nullable Range divisor) {
    Range range = divisor == null ? value.range() : meanOf(value.range(), divisor);
    Sample sample = value.surely() > 0 ? Sample.certain(range) : Sample.possible(range);
    return carriesNaN(term) && ReportedNaN.of(term.expression()).isIn(range)
        ? sample.asNaN()
        : sample;
  }

  /**
   * Returns the keys whose filters leave it open whether they are numbers. Those that a ranking
   * only keeps under a ceiling are left out, since they are behind either way.
   */
  private static Set<Key> keysThatMayBeNaN(TermResult result, Term term, boolean isRanked) {
    if (!carriesNaN(term)
        || term.reduction() instanceof TopK
        || (isRanked && !term.reduction().combination().adds())) {
      return Set.of();
    }
    ReportedNaN nan = ReportedNaN.of(term.expression());
    Set<Key> keys = new HashSet<>();
    for (KeyedValue value : result.overReported().listed()) {
      if (nan.mayBeIn(value.range())
          && !nan.isIn(value.range())
          && (!isRanked || value.surely() > 0)) {
        keys.add(value.key());
      }
    }
    return keys;
  }

  private static boolean carriesNaN(Term term) {
    return !term.isOfGauge() && !term.isOfHistogram();
  }

  /** Lets these keys have any value. */
  private static KeyedSummary opened(KeyedSummary summary, Set<Key> keys) {
    if (keys.isEmpty()) {
      return summary;
    }
    List<KeyedValue> listed = new ArrayList<>(summary.listed());
    listed.replaceAll(
        it ->
            keys.contains(it.key())
                ? new KeyedValue(
                    it.key(), Range.ALL.lo(), Range.ALL.hi(), it.surely(), it.possibly())
                : it);
    return new KeyedSummary(listed, summary.unlisted());
  }

  /** A mean exists only where there is at least one value. */
  private static Range meanOf(Range sum, Range count) {
    if (count.isExact() && count.hi() <= Integer.MAX_VALUE) {
      return count.hi() <= 1 ? sum : sum.dividedBy((int) count.hi());
    }
    return requireNonNull(sum.dividedBy(count.max(Range.exactly(1))));
  }
}
