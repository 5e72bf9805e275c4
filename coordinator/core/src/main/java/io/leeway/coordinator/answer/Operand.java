package io.leeway.coordinator.answer;

import static java.util.Objects.requireNonNull;

import io.leeway.model.formula.HistogramQuantile;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Sample;
import io.leeway.model.formula.Truth;
import io.leeway.model.formula.Vector;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Need;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.TopK;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.ReportedNaN;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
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
    Reader reader = new Reader(result, term, expression);
    boolean averages = aggregate == Aggregate.AVG;
    Vector overAll = reader.vectorOf(result.overAll(), averages ? result.counts().overAll() : null);
    Vector overReported =
        result.missing() == 0
            ? overAll
            : reader.vectorOf(
                result.overReported(), averages ? result.counts().overReported() : null);
    return new Operand(overAll, overReported, result);
  }

  /** Reads the result of each of the expression's terms. */
  static List<Operand> ofAll(List<TermResult> terms, Expression expression) {
    List<Operand> operands = new ArrayList<>(terms.size());
    for (int index = 0; index < terms.size(); index++) {
      TermResult term = terms.get(index);
      operands.add(of(index == 0 ? Contenders.of(term, expression) : term, expression, index));
    }
    return expression.isPlain() && !expression.isOfGauges() && terms.size() > 1
        ? withZerosOfEmptyGroups(operands, expression)
        : operands;
  }

  /**
   * A group of gauges exists if any term has members in it. Where agents make the groups, each sum
   * and count is given those that only other terms have.
   */
  private static List<Operand> withZerosOfEmptyGroups(List<Operand> all, Expression expression) {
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
      if (expression.terms().get(index).hasKeys()
          && isZeroWhenEmpty(expression, index)
          && !isDivisorOfMean(expression, index)) {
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

  /** A mean of series is a sum over a count, and has no value in a group without series. */
  private static boolean isDivisorOfMean(Expression expression, int index) {
    return expression.uses().get(index).aggregate() == Aggregate.SUM
        && expression.terms().get(index).expression() instanceof Aggregation onServer
        && onServer.function() == Aggregation.Function.COUNT;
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
        && use.need() == Need.REQUIRED
        && !expression.formula().mayHaveResult(term -> term != index);
  }

  /**
   * Returns its values with the missing as they last reported. Those that never did are left out.
   */
  Vector overLastHeard(Expression expression, int index) {
    if (result.missing() == 0) {
      return overReported;
    }
    Term term = expression.terms().get(index);
    Combination combination = term.reduction().combination();
    // A quantile cannot be combined with further values, but the counts that it came from can.
    boolean isQuantile = combination == Combination.DISTRIBUTION;
    Combiner all = new Combiner(combination);
    all.add(isQuantile ? result.summary().values() : result.overReported());
    all.add(result.lastReported().values());
    KeyedSummary values = isQuantile ? Silence.finish(term, all.uncut()) : all.uncut();
    boolean averages = expression.uses().get(index).aggregate() == Aggregate.AVG;
    int unheard =
        result.lastReported().withoutReport().stream().mapToInt(it -> it.sources().size()).sum();
    Range count = result.counts().overReported().plus(Range.exactly(result.missing() - unheard));
    return new Reader(result, term, expression).vectorOf(values, averages ? count : null);
  }

  /** Returns how many of the missing have no last report, but for those that are warming up. */
  int unreported() {
    int count = 0;
    for (LastReported.InZone some : result.lastReported().withoutReport()) {
      Positions left = some.sources();
      for (MissingMembers.Part part : result.missingMembers().living()) {
        if (part.reason() == Reason.WARMING_UP && part.zone().number() == some.zone()) {
          left = left.where(position -> !part.sources().contains(position));
        }
      }
      count += left.size();
    }
    return count;
  }

  /** Returns the most that a term can have counted, if each server adds one to it or nothing. */
  int countOfServers() {
    KeyedSummary count = result.overReported();
    int cell = count.find(Key.NONE);
    return cell == count.rest() ? 0 : (int) Math.min(count.hi(cell), count.possibly(cell));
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

  /** Turns the summaries of one term's result into vectors. */
  private static final class Reader {
    private final Term term;
    private final Function<Key, Labels> naming;
    private final boolean isOfClassicBuckets;
    private final @Nullable ReportedNaN nan;

    /** The keys whose filters leave it open whether they are numbers. They may have any value. */
    private Set<Key> doubted = Set.of();

    Reader(TermResult result, Term term, Expression expression) {
      this.term = term;
      this.naming = key -> term.labelsOf(key.values());
      this.isOfClassicBuckets =
          expression.hasHistogram()
              && !term.isOfHistogram()
              && term.keys().contains(HistogramQuantile.EDGE);
      this.nan =
          term.isOfGauge() || term.isOfHistogram() ? null : ReportedNaN.of(term.expression());
      boolean isRanked = expression.isRanking();
      // The keys that a ranking only keeps under a ceiling are behind, whether or not they are
      // numbers.
      if (nan == null
          || term.reduction() instanceof TopK
          || (isRanked && !term.reduction().combination().adds())) {
        return;
      }
      KeyedSummary reported = result.overReported();
      for (int cell = 0; cell < reported.size(); cell++) {
        Range range = reported.range(cell);
        // A filter could have an infinity's range by chance.
        boolean isInfinite =
            nan.mayBeIn(range)
                && result.summary().isSharp()
                && reported.surely(cell) == reported.possibly(cell)
                && (reported.possibly(cell) > 1 && term.reduction().combination().adds()
                    ? nan.isSumWithLosingInfinity(range)
                    : nan.isLosingInfinity(range));
        if (nan.mayBeIn(range)
            && !nan.isIn(range)
            && !isInfinite
            && (!isRanked || reported.surely(cell) > 0)) {
          doubted = doubted.isEmpty() ? new HashSet<>() : doubted;
          doubted.add(reported.key(cell));
        }
      }
    }

    Vector vectorOf(KeyedSummary given, @Nullable Range divisor) {
      KeyedSummary summary =
          isOfClassicBuckets ? HistogramQuantile.doubtPartialBuckets(given, term.keys()) : given;
      if (!term.hasKeys()) {
        int only = summary.find(Key.NONE);
        return Vector.of(
            only == summary.rest() && !summary.hasRest() ? null : sampleOf(summary, only, divisor));
      }
      Vector vector = Vector.of(summary, naming, cell -> sampleOf(summary, cell, divisor));
      return term.namesKeysApart()
          ? vector
          : new Vector(new HashMap<>(vector.listed()), vector.unlisted());
    }

    private Sample sampleOf(KeyedSummary summary, int cell, @Nullable Range divisor) {
      boolean isDoubted =
          !doubted.isEmpty() && cell < summary.size() && doubted.contains(summary.key(cell));
      Range whole = isDoubted ? Range.ALL : summary.range(cell);
      Range range = divisor == null ? whole : meanOf(whole, divisor);
      Sample sample = summary.surely(cell) > 0 ? Sample.certain(range) : Sample.possible(range);
      return nan != null && nan.isIn(range) ? sample.asNaN() : sample;
    }
  }

  /** A mean exists only where there is at least one value. */
  private static Range meanOf(Range sum, Range count) {
    if (count.isExact() && count.hi() <= Integer.MAX_VALUE) {
      return count.hi() <= 1 ? sum : sum.dividedBy((int) count.hi());
    }
    return requireNonNull(sum.dividedBy(count.max(Range.exactly(1))));
  }
}
