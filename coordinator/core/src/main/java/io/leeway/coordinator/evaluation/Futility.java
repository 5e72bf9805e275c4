package io.leeway.coordinator.evaluation;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Operand;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Sample;
import io.leeway.model.formula.Vector;
import io.leeway.model.keyed.Combination;
import io.leeway.model.query.Bound;
import io.leeway.model.query.Expression;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Foresees that no probe can bring a value within its bound, because readings that are already
 * sharp are too wide, as they are under a poor clock.
 *
 * <p>Probes would narrow each term's interval to some part of it that keeps its {@linkplain
 * io.leeway.coordinator.answer.TermSummary#leastWidth least width}. So the formula is evaluated
 * with such parts in several places, and probes are futile if it is too wide with all of them. That
 * needs no knowledge of the formula. A mistake costs only a probe, or an answer that is wider than
 * it might have been.
 */
final class Futility {
  /** By the number of terms, how many evenly spaced places are tried for each. */
  private static final int[] PLACES = {0, 9, 5, 3, 2, 2};

  private Futility() {}

  /**
   * Returns whether probes of a group's terms are futile. They are never taken to be if a term has
   * keys, since a summary gives no least width for those.
   *
   * @param allowedAtLeast a width that the value may have wherever it turns out to be
   */
  static boolean isCertain(
      Expression expression, List<TermResult> results, Bound bound, double allowedAtLeast) {
    if (results.size() >= PLACES.length
        || results.stream().noneMatch(TermResult::hasWideReadings)) {
      return false;
    }
    List<Range> ranges = new ArrayList<>();
    for (int term = 0; term < results.size(); term++) {
      Range range = rangeOf(results.get(term), expression, term);
      if (range == null || range.isOpen()) {
        return false;
      }
      ranges.add(range);
    }
    int places = PLACES[results.size()];
    for (int tried = 0; tried < (int) Math.pow(places, results.size()); tried++) {
      List<Vector> terms = new ArrayList<>();
      for (int term = 0, rest = tried; term < results.size(); term++, rest /= places) {
        double place = rest % places / (places - 1.0);
        terms.add(Vector.of(Sample.certain(partOf(ranges.get(term), results.get(term), place))));
      }
      Vector values =
          expression.formula().evaluate(new Formula.Inputs(terms, results.get(0).instantUs()));
      Range value = values.size() == 1 ? values.sample(0).range() : null;
      if (value == null || value.width() <= Math.max(allowedAtLeast, bound.allowedWidth(value))) {
        return false;
      }
    }
    return true;
  }

  /** Returns a term's one value as its formula reads it, or null if it has none or several. */
  private static @Nullable Range rangeOf(TermResult result, Expression expression, int term) {
    if (expression.terms().get(term).hasKeys()
        || result.summary().combination() == Combination.DISTRIBUTION
        || result.reportedValue() == null) {
      return null;
    }
    Vector read = Operand.of(result, expression, term).overReported();
    return read.size() == 1 ? read.sample(0).range() : null;
  }

  /** Takes a place from 0, for the lowest part, to 1 for the highest. */
  private static Range partOf(Range range, TermResult result, double place) {
    double whole = requireNonNull(result.reportedValue()).width();
    double kept =
        whole > 0 && !result.summary().isSharp()
            ? Math.min(1, result.summary().leastWidth() / whole)
            : 1;
    double lo = range.lo() + place * (1 - kept) * range.width();
    return new Range(lo, lo + kept * range.width());
  }
}
