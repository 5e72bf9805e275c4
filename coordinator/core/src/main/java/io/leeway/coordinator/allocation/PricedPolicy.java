package io.leeway.coordinator.allocation;

import io.leeway.coordinator.terms.LiveTerm;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Shares width by price. Each budget has a price for a tick of slack. Each unit buys slack until
 * one more tick would save fewer reports ({@link MarginalSavings}) than it costs at the sum of its
 * budgets' prices. Prices rise where a budget is overspent and fall where it is not. The prices are
 * the Lagrange multipliers of the cheapest split, so that is where this settles.
 *
 * <p>Units and prices each take half a step at a time, on a logarithmic scale. Full steps make a
 * unit on the flat part of its curve swing between everything and nothing.
 */
public final class PricedPolicy implements WidthPolicy {
  private static final int ROUNDS = 20;
  private static final double LARGEST_STEP = 2;

  /** A price that falls for ever could not recover in time when it is needed. */
  private static final double LOWEST_PRICE_SHARE = 1e-3;

  /** Kept from beat to beat, so that a few rounds are enough to follow them. */
  private Map<LiveTerm, Double> prices = Map.of();

  @Override
  public void share(List<WidthBudget> budgets, List<AllocationUnit> units, TaskQueue tasks) {
    units.forEach(unit -> unit.slack = unit.equalPart());
    // A budget with one unit is only a cap on it.
    List<WidthBudget> shared = budgets.stream().filter(budget -> budget.units.size() > 1).toList();
    double[] floors = new double[shared.size()];
    for (int i = 0; i < shared.size(); i++) {
      WidthBudget budget = shared.get(i);
      double alone = priceAlone(budget);
      floors[i] = LOWEST_PRICE_SHARE * alone;
      budget.price = prices.getOrDefault(budget.term, alone);
    }
    for (int round = 0; round < ROUNDS; round++) {
      tasks.then(() -> trade(shared, floors, units));
    }
    tasks.then(
        () -> {
          prices = new HashMap<>();
          shared.forEach(budget -> prices.put(budget.term, budget.price));
          WidthBudget.fit(budgets, units, 1);
          WidthBudget.fit(budgets, units, LARGEST_STEP);
        });
  }

  private static void trade(
      List<WidthBudget> budgets, double[] floors, List<AllocationUnit> units) {
    units.forEach(PricedPolicy::buy);
    for (int i = 0; i < budgets.size(); i++) {
      WidthBudget budget = budgets.get(i);
      double step = Math.sqrt(budget.spent() / budget.limit);
      step = Math.max(1 / LARGEST_STEP, Math.min(LARGEST_STEP, step));
      budget.price = Math.max(floors[i], budget.price * step);
    }
  }

  private static void buy(AllocationUnit unit) {
    double price = 0;
    double cap = Double.POSITIVE_INFINITY;
    for (WidthBudget budget : unit.budgets) {
      price += budget.price;
      cap = Math.min(cap, budget.limit);
    }
    double wanted =
        price == 0 ? cap : unit.slack * Math.sqrt(unit.savings.atMargin(unit.slack) / price);
    unit.slack = Math.min(cap, wanted);
  }

  /** About what the price would be if the budget's units were in no other. */
  private static double priceAlone(WidthBudget budget) {
    double part = budget.limit / budget.units.size();
    double saved = 0;
    for (AllocationUnit unit : budget.units) {
      saved += unit.savings.atMargin(part);
    }
    return saved / budget.units.size();
  }
}
