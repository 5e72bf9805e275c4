package io.leeway.coordinator.answer;

import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Ranking;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Expression;
import it.unimi.dsi.fastutil.doubles.DoubleHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Leaves out of a ranking's term the keys that cannot change its result, which are nearly all.
 *
 * <p>A key that is certainly behind k others is no leader, passes none, and does not move the
 * cut-off. Missing members may lift it. But if they may lift any unlisted key without limit, the
 * ranks and the cut-off are already as open as it could make them.
 */
final class Contenders {
  /** A term with fewer keys for each leader is read whole. */
  private static final int KEYS_PER_LEADER = 3;

  private Contenders() {}

  /** Takes the result of an expression's first term. */
  static TermResult of(TermResult term, Expression expression) {
    KeyedSummary reported = term.overReported();
    KeyedSummary all = term.overAll();
    if (!(expression.formula() instanceof Ranking ranking)
        || !(ranking.operand() instanceof Formula.Leaf leaf && leaf.term() == 0)
        || ranking.direction() < 0
        || reported.size() < KEYS_PER_LEADER * (long) ranking.k()
        || expression.isPlain()
        || !expression.terms().get(0).namesKeysApart()
        || !all.sharesKeysWith(reported)
        || (term.missing() > 0 && !isOpenAbove(all))) {
      return term;
    }
    double least = leastOfLeaders(reported, ranking.k());
    IntArrayList kept = new IntArrayList();
    for (int cell = 0; cell < reported.size(); cell++) {
      if (!(reported.hi(cell) < least && isOrdinary(reported, cell))) {
        kept.add(cell);
      }
    }
    KeyedSummary ofReported = reported.keepingOnly(kept, null);
    return new TermResult(
        term.instantUs(),
        term.members(),
        term.summary(),
        term.missingMembers(),
        term.isSettled(),
        term.missing() == 0 ? ofReported : all.keepingOnly(kept, ofReported),
        ofReported,
        term.counts(),
        term.lastReported());
  }

  /** Returns a value that k keys certainly reach. */
  private static double leastOfLeaders(KeyedSummary values, int k) {
    DoubleHeapPriorityQueue foremost = new DoubleHeapPriorityQueue(k + 1);
    for (int cell = 0; cell < values.size(); cell++) {
      if (values.surely(cell) > 0
          && (foremost.size() < k || values.lo(cell) > foremost.firstDouble())
          && isOrdinary(values, cell)) {
        foremost.enqueue(values.lo(cell));
        if (foremost.size() > k) {
          foremost.dequeueDouble();
        }
      }
    }
    return foremost.size() < k ? Double.NEGATIVE_INFINITY : foremost.firstDouble();
  }

  /** An open range may stand for NaN. */
  private static boolean isOrdinary(KeyedSummary values, int cell) {
    return Double.isFinite(values.lo(cell)) && Double.isFinite(values.hi(cell));
  }

  private static boolean isOpenAbove(KeyedSummary values) {
    return values.hasRest() && values.hi(values.rest()) == Double.POSITIVE_INFINITY;
  }
}
