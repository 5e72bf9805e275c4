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
 */
public final class PricedPolicy implements WidthPolicy {
  private static final int ROUNDS = 20;

  /** Kept from beat to beat, so that a few rounds are enough to follow them. */
  private Map<LiveTerm, Double> prices = Map.of();

  @Override
  public void share(List<WidthBudget> budgets, List<AllocationUnit> units, TaskQueue tasks) {
    List<WidthBudget> shared = budgets.stream().filter(budget -> budget.units.size() > 1).toList();
    Market market = new Market(shared, units);
    shared.forEach(budget -> budget.price = prices.getOrDefault(budget.term, budget.price));
    for (int round = 0; round < ROUNDS; round++) {
      tasks.then(market::trade);
    }
    tasks.then(
        () -> {
          market.close();
          prices = new HashMap<>();
          shared.forEach(budget -> prices.put(budget.term, budget.price));
          WidthBudget.fit(budgets, units, 1);
          WidthBudget.fit(budgets, units, Market.LARGEST_STEP);
        });
  }
}
