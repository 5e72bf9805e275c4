package io.leeway.coordinator.allocation;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.terms.LiveTerm;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** This coordinator's share of one sum's width, and the units that must fit in it together. */
public final class WidthBudget {
  final LiveTerm term;
  public final List<AllocationUnit> units;

  /** The most that the units' slacks may add up to, in ticks. */
  public final double limit;

  /** What a tick of slack is worth here, in reports a beat. */
  public double price;

  WidthBudget(LiveTerm term, List<AllocationUnit> units, double limit) {
    this.term = term;
    this.units = units;
    this.limit = limit;
  }

  public double spent() {
    double spent = 0;
    for (AllocationUnit unit : units) {
      spent += unit.slack;
    }
    return spent;
  }

  /** Scales each unit by the room in its fullest budget, after which every budget fits. */
  public static void fit(List<WidthBudget> budgets, List<AllocationUnit> units, double mostGrowth) {
    Map<WidthBudget, Double> room = new IdentityHashMap<>();
    for (WidthBudget budget : budgets) {
      double spent = budget.spent();
      room.put(budget, spent > 0 ? budget.limit / spent : mostGrowth);
    }
    for (AllocationUnit unit : units) {
      double factor = mostGrowth;
      for (WidthBudget budget : unit.budgets) {
        factor = Math.min(factor, requireNonNull(room.get(budget)));
      }
      unit.slack *= factor;
    }
  }
}
