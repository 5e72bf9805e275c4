package io.leeway.core.allocation;

import io.leeway.core.terms.LiveTerm;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Shares width by price. Each budget has a price for a tick of slack. Each unit buys slack until
 * one more tick would save fewer reports than it costs at the sum of its budgets' prices. Prices
 * rise where a budget is overspent and fall where it is not, which converges on the cheapest split.
 *
 * <p>With slack x times its noise, a random walk escapes at a rate that falls by about 0.8 / (1 +
 * x²/2)^1.5 for each further unit of x. For large x that gives the cube-root rule of STAR (Jain et
 * al., VLDB 2007). For small x it flattens, so a unit that is noisy enough buys nothing and reports
 * every beat, and its share goes to others.
 */
final class PricedPolicy implements WidthPolicy {
  private static final double FIRST_TICK_SAVES = 0.8;

  /** Prices are kept from beat to beat, so a few rounds are enough to follow them. */
  private static final int ROUNDS = 12;

  private static final int ROUNDS_WHEN_COLD = 40;
  private static final double LARGEST_STEP = 2;

  /** A price that falls for ever could not recover in time when it is needed. */
  private static final double LOWEST_PRICE_SHARE = 1e-3;

  static final boolean LADDER = Boolean.getBoolean("ladder");
  private Map<LiveTerm, Double> prices = Map.of();

  @Override
  public void share(List<Budget> budgets, List<Unit> units) {
    // A budget with one unit is only a cap on it.
    List<Budget> shared = budgets.stream().filter(budget -> budget.units.size() > 1).toList();
    double[] floors = new double[shared.size()];
    int cold = 0;
    for (int i = 0; i < shared.size(); i++) {
      Budget budget = shared.get(i);
      double alone = priceAlone(budget);
      floors[i] = LOWEST_PRICE_SHARE * alone;
      budget.price = prices.getOrDefault(budget.term, alone);
      cold += prices.containsKey(budget.term) ? 0 : 1;
    }
    int rounds = 4 * cold > shared.size() ? ROUNDS_WHEN_COLD : ROUNDS;
    if (LADDER) {
      rounds = Integer.getInteger("rounds", 25);
      units.forEach(
          u ->
              u.slack =
                  u.budgets.stream()
                      .mapToDouble(b -> b.limit / b.units.size())
                      .min()
                      .getAsDouble());
    }
    for (int round = 0; round < rounds; round++) {
      units.forEach(PricedPolicy::buy);
      for (int i = 0; i < shared.size(); i++) {
        Budget budget = shared.get(i);
        double use = Math.sqrt(budget.spent() / budget.limit);
        double step = Math.max(1 / LARGEST_STEP, Math.min(LARGEST_STEP, use));
        budget.price = Math.max(floors[i], budget.price * step);
      }
    }
    prices = new HashMap<>();
    shared.forEach(budget -> prices.put(budget.term, budget.price));

    Budget.fit(budgets, units, 1);
    Budget.fit(budgets, units, LARGEST_STEP);
  }

  private static void buy(Unit unit) {
    double price = 0;
    double cap = Double.POSITIVE_INFINITY;
    for (Budget budget : unit.budgets) {
      price += budget.price;
      cap = Math.min(cap, budget.limit);
    }
    if (LADDER) {
      double saves = 0;
      for (int r = 0; r < unit.rungs.length; r++) {
        double x = unit.slack / unit.rungs[r];
        double d = 1 + x * x / 2;
        saves += unit.counts[r] * FIRST_TICK_SAVES / unit.rungs[r] / (d * Math.sqrt(d));
      }
      unit.slack =
          price == 0 ? cap : Math.min(cap, unit.slack * Math.sqrt(unit.weight * saves / price));
      return;
    }
    double worth = Math.cbrt(unit.weight * FIRST_TICK_SAVES / (price * unit.noise));
    unit.slack = Math.min(cap, unit.noise * Math.sqrt(2 * Math.max(0, worth * worth - 1)));
  }

  /** The price at which the budget would be just spent, were its units alike and in no other. */
  private static double priceAlone(Budget budget) {
    double noise = 0;
    for (Unit unit : budget.units) {
      noise += unit.noise;
    }
    double x = budget.limit / noise;
    return FIRST_TICK_SAVES * budget.units.size() / noise / Math.pow(1 + x * x / 2, 1.5);
  }
}
