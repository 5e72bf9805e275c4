package io.leeway.coordinator.allocation;

import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Shares width by price, which is this system's form of the adaptive filters of Olston, Jiang and
 * Widom (SIGMOD 2003). A budget is this coordinator's share of the slack of one key of one sum, and
 * has a price. Each subject buys slack until any more would save fewer reports ({@link
 * MarginalSavings}) than it costs in all its budgets. Prices rise where a budget is overspent and
 * fall where it is not. They are the Lagrange multipliers of the cheapest split, so that is where
 * this settles.
 *
 * <p>Buyers and prices each take half a step at a time, on a logarithmic scale. Full steps make a
 * buyer on the flat part of its curve swing between everything and nothing.
 *
 * <p>Every round visits all the buyers, so they are held in arrays, which the next plan reuses.
 */
final class Market {
  static final int ROUNDS = 20;
  private static final double LARGEST_STEP = 2;

  /**
   * A buyer that never moves is given this share of its greatest slack as its noise, to keep the
   * arithmetic finite.
   */
  private static final double LEAST_NOISE_SHARE = 1e-6;

  /** A price that falls for ever could not recover in time when it is needed. */
  private static final double LOWEST_PRICE_SHARE = 1e-3;

  private final List<Buyer> buyers = new ArrayList<>();

  // By group. Some of a group's restlessness is that of buyers which are not in this plan.
  private final List<ReportedGroup> reportedGroups = new ArrayList<>();
  private double[] restlessnessOfGroups = {};
  private double[] restlessnessOfAbsent = {};

  // By buyer.
  private int[] groups = {};
  private double[] slacks = {};
  private double[] noises = {};
  private double[] caps = {};
  private double[] restlessness = {};
  private double[] scratch = {};

  // By budget.
  private int budgets;
  private double[] limits = {};
  private double[] spent = {};
  private double[] prices = {};
  private double[] lowestPrices = {};

  // By stake, which is what one unit of a buyer's slack takes of a budget.
  private int stakes;
  private int[] stakeBuyers = {};
  private int[] stakeBudgets = {};
  private double[] widths = {};

  /** Begins a plan of some sums. */
  void clear() {
    buyers.clear();
    reportedGroups.clear();
    budgets = 0;
    stakes = 0;
  }

  /** Adds some budgets, and returns the number of the first. Each must be given a limit. */
  int addBudgets(int count) {
    budgets += count;
    limits = DoubleArrays.grow(limits, budgets);
    return budgets - count;
  }

  /** Sets the most that the slacks in a budget may add up to. */
  void setLimit(int budget, double limit) {
    limits[budget] = limit > Float.MIN_NORMAL ? limit : Float.MIN_NORMAL;
  }

  boolean has(Buyer buyer) {
    return buyer.place < buyers.size() && buyers.get(buyer.place) == buyer;
  }

  /** Adds a buyer whose noise is known. */
  void add(Buyer buyer, ReportedGroup group, double mostSlack) {
    buyer.place = buyers.size();
    buyers.add(buyer);
    groups = IntArrays.grow(groups, buyers.size());
    caps = DoubleArrays.grow(caps, buyers.size());
    if (group.place >= reportedGroups.size() || reportedGroups.get(group.place) != group) {
      group.place = reportedGroups.size();
      reportedGroups.add(group);
      restlessnessOfAbsent = DoubleArrays.grow(restlessnessOfAbsent, reportedGroups.size());
    }
    group.withdraw(buyer);
    restlessnessOfAbsent[group.place] = group.restlessness();
    groups[buyer.place] = group.place;
    noises = DoubleArrays.grow(noises, buyers.size());
    noises[buyer.place] = buyer.noise;
    caps[buyer.place] = mostSlack;
  }

  /** Says that each unit of a buyer's slack takes so much of a budget, which is more than none. */
  void addStake(Buyer buyer, int budget, double width) {
    stakeBuyers = IntArrays.grow(stakeBuyers, stakes + 1);
    stakeBudgets = IntArrays.grow(stakeBudgets, stakes + 1);
    widths = DoubleArrays.grow(widths, stakes + 1);
    stakeBuyers[stakes] = buyer.place;
    stakeBudgets[stakes] = budget;
    widths[stakes++] = width;
  }

  /** Gives each buyer the slack that it would have if its strictest budget were shared equally. */
  void shareEqually() {
    slacks = DoubleArrays.grow(slacks, buyers.size());
    scratch = DoubleArrays.grow(scratch, buyers.size());
    spent = DoubleArrays.grow(spent, budgets);
    Arrays.fill(slacks, 0, buyers.size(), 1);
    fit(Double.MAX_VALUE);
  }

  /** Sets each price to about what it would be if the budget's buyers were in no other. */
  void open() {
    restlessness = DoubleArrays.grow(restlessness, buyers.size());
    restlessnessOfGroups = DoubleArrays.grow(restlessnessOfGroups, reportedGroups.size());
    prices = DoubleArrays.grow(prices, budgets);
    lowestPrices = DoubleArrays.grow(lowestPrices, budgets);
    double[] budgetsOfBuyers = scratch;
    Arrays.fill(budgetsOfBuyers, 0, buyers.size(), 0);
    for (int stake = 0; stake < stakes; stake++) {
      int buyer = stakeBuyers[stake];
      caps[buyer] = Math.min(caps[buyer], limits[stakeBudgets[stake]] / widths[stake]);
      budgetsOfBuyers[buyer]++;
    }
    for (int buyer = 0; buyer < buyers.size(); buyer++) {
      noises[buyer] = Math.max(noises[buyer], LEAST_NOISE_SHARE * caps[buyer]);
    }
    measureRestlessness();
    Arrays.fill(prices, 0, budgets, 0);
    for (int stake = 0; stake < stakes; stake++) {
      int buyer = stakeBuyers[stake];
      double offer = savingOf(buyer) * slacks[buyer] / budgetsOfBuyers[buyer];
      prices[stakeBudgets[stake]] += offer / limits[stakeBudgets[stake]];
    }
    for (int budget = 0; budget < budgets; budget++) {
      lowestPrices[budget] = LOWEST_PRICE_SHARE * prices[budget];
    }
  }

  /** One round: the subjects buy at the budgets' prices, and the prices follow what was bought. */
  void trade() {
    double[] costs = scratch;
    Arrays.fill(costs, 0, buyers.size(), 0);
    for (int stake = 0; stake < stakes; stake++) {
      costs[stakeBuyers[stake]] += widths[stake] * prices[stakeBudgets[stake]];
    }
    for (int buyer = 0; buyer < buyers.size(); buyer++) {
      double wanted = slacks[buyer] * Math.sqrt(savingOf(buyer) / costs[buyer]);
      slacks[buyer] = wanted > 0 ? Math.min(caps[buyer], wanted) : slacks[buyer];
    }
    measureRestlessness();
    addUpSpending();
    for (int budget = 0; budget < budgets; budget++) {
      double step = Math.sqrt(spent[budget] / limits[budget]);
      step = Math.max(1 / LARGEST_STEP, Math.min(LARGEST_STEP, step));
      prices[budget] = Math.max(lowestPrices[budget], prices[budget] * step);
    }
  }

  /** Ends the trading. Every budget then fits, and what is left over has been given out. */
  void close() {
    fit(1);
    fit(LARGEST_STEP);
    for (int buyer = 0; buyer < buyers.size(); buyer++) {
      reportedGroups.get(groups[buyer]).deposit(buyers.get(buyer), (float) restlessness[buyer]);
    }
  }

  double slackOf(Buyer buyer) {
    return slacks[buyer.place];
  }

  /** Scales each buyer's slack by the room in its fullest budget. */
  private void fit(double mostGrowth) {
    addUpSpending();
    double[] factors = scratch;
    Arrays.fill(factors, 0, buyers.size(), mostGrowth);
    for (int stake = 0; stake < stakes; stake++) {
      double room = limits[stakeBudgets[stake]] / spent[stakeBudgets[stake]];
      if (room < factors[stakeBuyers[stake]]) {
        factors[stakeBuyers[stake]] = room;
      }
    }
    for (int buyer = 0; buyer < buyers.size(); buyer++) {
      slacks[buyer] = Math.min(caps[buyer], slacks[buyer] * factors[buyer]);
    }
  }

  private void addUpSpending() {
    Arrays.fill(spent, 0, budgets, 0);
    for (int stake = 0; stake < stakes; stake++) {
      spent[stakeBudgets[stake]] += widths[stake] * slacks[stakeBuyers[stake]];
    }
  }

  private void measureRestlessness() {
    System.arraycopy(restlessnessOfAbsent, 0, restlessnessOfGroups, 0, reportedGroups.size());
    for (int buyer = 0; buyer < buyers.size(); buyer++) {
      restlessness[buyer] = orZero(MarginalSavings.restlessness(slacks[buyer], noises[buyer]));
      restlessnessOfGroups[groups[buyer]] += restlessness[buyer];
    }
  }

  private double crowdingOf(int buyer) {
    double others = restlessnessOfGroups[groups[buyer]] - restlessness[buyer];
    return Math.max(0, others);
  }

  private double savingOf(int buyer) {
    return orZero(MarginalSavings.at(slacks[buyer], noises[buyer], crowdingOf(buyer)));
  }

  /** One agent can report anything, and that must not spoil the prices that other zones pay. */
  private static double orZero(double number) {
    return Double.isFinite(number) ? number : 0;
  }
}
