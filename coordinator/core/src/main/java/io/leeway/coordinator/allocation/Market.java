package io.leeway.coordinator.allocation;

import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;

/**
 * Shares width by price. Each budget has a price for slack. Each cell buys slack until any more
 * would save fewer reports ({@link MarginalSavings}) than it costs at the sum of its budgets'
 * prices. Prices rise where a budget is overspent and fall where it is not. They are the Lagrange
 * multipliers of the cheapest split, so that is where this settles.
 *
 * <p>Every round visits all the cells, so they are copied into arrays that stay in the processor's
 * cache.
 *
 * <p>Cells and prices each take half a step at a time, on a logarithmic scale. Full steps make a
 * cell on the flat part of its curve swing between everything and nothing.
 */
final class Market {
  static final int ROUNDS = 20;
  static final double LARGEST_STEP = 2;

  /**
   * A cell that never moves is given this share of its greatest slack as its noise, to keep the
   * arithmetic finite.
   */
  private static final double LEAST_NOISE_SHARE = 1e-6;

  /** A price that falls for ever could not recover in time when it is needed. */
  private static final double LOWEST_PRICE_SHARE = 1e-3;

  private final List<WidthBudget> budgets;
  private final List<Cell> cells;

  // By cell.
  private final double[] slacks;
  private final double[] noises;
  private final double[] caps;

  // By budget.
  private final int[][] buyers;
  private final double[] lowestPrices;

  /**
   * Each cell starts with an equal part.
   *
   * @param budgets those that have several cells; any other is only a cap on its cell
   */
  Market(List<WidthBudget> budgets, List<Cell> cells) {
    this.budgets = budgets;
    this.cells = cells;
    this.slacks = new double[cells.size()];
    this.noises = new double[cells.size()];
    this.caps = new double[cells.size()];
    Object2IntMap<Cell> numbers = new Object2IntOpenHashMap<>(cells.size());
    for (int number = 0; number < cells.size(); number++) {
      Cell cell = cells.get(number);
      numbers.put(cell, number);
      slacks[number] = cell.equalPart();
      caps[number] = cell.leastLimit();
      noises[number] = Math.max(cell.noise, LEAST_NOISE_SHARE * caps[number]);
    }
    this.buyers = new int[budgets.size()][];
    this.lowestPrices = new double[budgets.size()];
    for (int budget = 0; budget < buyers.length; budget++) {
      buyers[budget] = budgets.get(budget).cells.stream().mapToInt(numbers::getInt).toArray();
      budgets.get(budget).price = priceAlone(budget);
      lowestPrices[budget] = LOWEST_PRICE_SHARE * budgets.get(budget).price;
    }
  }

  /** One round: the cells buy at the budgets' prices, and the prices follow what was bought. */
  void trade() {
    double[] prices = new double[slacks.length];
    for (int budget = 0; budget < buyers.length; budget++) {
      for (int cell : buyers[budget]) {
        prices[cell] += budgets.get(budget).price;
      }
    }
    Arrays.setAll(slacks, cell -> buy(cell, prices[cell]));
    for (int budget = 0; budget < buyers.length; budget++) {
      adjustPrice(budget);
    }
  }

  /** Gives each cell the slack that it has bought. */
  void close() {
    for (int cell = 0; cell < slacks.length; cell++) {
      cells.get(cell).slack = slacks[cell];
    }
  }

  private double buy(int cell, double price) {
    if (price == 0) {
      return caps[cell];
    }
    double saving = MarginalSavings.at(slacks[cell], noises[cell]);
    return Math.min(caps[cell], slacks[cell] * Math.sqrt(saving / price));
  }

  private void adjustPrice(int number) {
    WidthBudget budget = budgets.get(number);
    double spent = 0;
    for (int cell : buyers[number]) {
      spent += slacks[cell];
    }
    double step = Math.sqrt(spent / budget.limit);
    step = Math.max(1 / LARGEST_STEP, Math.min(LARGEST_STEP, step));
    budget.price = Math.max(lowestPrices[number], budget.price * step);
  }

  /** About what the price would be if the budget's cells were in no other. */
  private double priceAlone(int budget) {
    double part = budgets.get(budget).limit / buyers[budget].length;
    double saved = 0;
    for (int cell : buyers[budget]) {
      saved += MarginalSavings.at(part, noises[cell]);
    }
    return saved / buyers[budget].length;
  }
}
