package io.leeway.core.allocation;

import static java.util.Objects.requireNonNull;

import io.leeway.core.terms.LiveTerm;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** This coordinator's share of one sum's width, and the units that must fit in it together. */
final class Budget {
  final LiveTerm term;
  final List<Unit> units;

  /** The most that the units' slacks may add up to, in ticks. */
  final double limit;

  /** What a tick of slack is worth here, in reports a beat. */
  double price;

  Budget(LiveTerm term, List<Unit> units, double limit) {
    this.term = term;
    this.units = units;
    this.limit = limit;
  }

  double spent() {
    double spent = 0;
    for (Unit unit : units) {
      spent += unit.slack;
    }
    return spent;
  }

  /** Scales each unit by the room in its fullest budget, after which every budget fits. */
  static void fit(List<Budget> budgets, List<Unit> units, double mostGrowth) {
    Map<Budget, Double> room = new IdentityHashMap<>();
    for (Budget budget : budgets) {
      double spent = budget.spent();
      room.put(budget, spent > 0 ? budget.limit / spent : mostGrowth);
    }
    for (Unit unit : units) {
      double factor = mostGrowth;
      for (Budget budget : unit.budgets) {
        factor = Math.min(factor, requireNonNull(room.get(budget)));
      }
      unit.slack *= factor;
    }
  }
}
