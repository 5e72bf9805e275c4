package io.leeway.coordinator.allocation;

import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;

/**
 * The slacks and prices of one {@link PricedPolicy} plan while they settle. Every round visits them
 * all, so they are copied into arrays that stay in the processor's cache.
 *
 * <p>Units and prices each take half a step at a time, on a logarithmic scale. Full steps make a
 * unit on the flat part of its curve swing between everything and nothing.
 */
final class Market {
  static final double LARGEST_STEP = 2;

  /** A price that falls for ever could not recover in time when it is needed. */
  private static final double LOWEST_PRICE_SHARE = 1e-3;

  private final List<WidthBudget> budgets;
  private final List<AllocationUnit> units;

  // By unit.
  private final double[] slacks;
  private final double[] noises;
  private final double[] caps;

  // By budget.
  private final int[][] buyers;
  private final double[] lowestPrices;

  /**
   * Each unit starts with an equal part.
   *
   * @param budgets those that have several units; any other is only a cap on its unit
   */
  Market(List<WidthBudget> budgets, List<AllocationUnit> units) {
    this.budgets = budgets;
    this.units = units;
    this.slacks = new double[units.size()];
    this.noises = new double[units.size()];
    this.caps = new double[units.size()];
    Object2IntMap<AllocationUnit> numbers = new Object2IntOpenHashMap<>(units.size());
    for (int number = 0; number < units.size(); number++) {
      AllocationUnit unit = units.get(number);
      numbers.put(unit, number);
      slacks[number] = unit.equalPart();
      noises[number] = unit.noise;
      caps[number] = unit.leastLimit();
    }
    this.buyers = new int[budgets.size()][];
    this.lowestPrices = new double[budgets.size()];
    for (int budget = 0; budget < buyers.length; budget++) {
      buyers[budget] = budgets.get(budget).units.stream().mapToInt(numbers::getInt).toArray();
      budgets.get(budget).price = priceAlone(budget);
      lowestPrices[budget] = LOWEST_PRICE_SHARE * budgets.get(budget).price;
    }
  }

  /** One round: the units buy at the budgets' prices, and the prices follow what was bought. */
  void trade() {
    double[] prices = new double[slacks.length];
    for (int budget = 0; budget < buyers.length; budget++) {
      for (int unit : buyers[budget]) {
        prices[unit] += budgets.get(budget).price;
      }
    }
    Arrays.setAll(slacks, unit -> buy(unit, prices[unit]));
    for (int budget = 0; budget < buyers.length; budget++) {
      adjustPrice(budget);
    }
  }

  /** Gives each unit the slack that it has bought. */
  void close() {
    for (int unit = 0; unit < slacks.length; unit++) {
      units.get(unit).slack = slacks[unit];
    }
  }

  private double buy(int unit, double price) {
    if (price == 0) {
      return caps[unit];
    }
    double saving = MarginalSavings.at(slacks[unit], noises[unit]);
    return Math.min(caps[unit], slacks[unit] * Math.sqrt(saving / price));
  }

  private void adjustPrice(int number) {
    WidthBudget budget = budgets.get(number);
    double spent = 0;
    for (int unit : buyers[number]) {
      spent += slacks[unit];
    }
    double step = Math.sqrt(spent / budget.limit);
    step = Math.max(1 / LARGEST_STEP, Math.min(LARGEST_STEP, step));
    budget.price = Math.max(lowestPrices[number], budget.price * step);
  }

  /** About what the price would be if the budget's units were in no other. */
  private double priceAlone(int budget) {
    double part = budgets.get(budget).limit / buyers[budget].length;
    double saved = 0;
    for (int unit : buyers[budget]) {
      saved += MarginalSavings.at(part, noises[unit]);
    }
    return saved / buyers[budget].length;
  }
}
