package io.leeway.simulation.rivals;

import java.util.Arrays;

/**
 * Chooses one source's width for each metric, from its candidates, so that its reports plus the
 * price of its reaches are least. A report costs the same however many of its values escaped, so
 * the menus must be searched together. The search is by branch and bound.
 */
final class SourceOptimizer {
  static final int ALL = Integer.MAX_VALUE;

  private final CandidateWidths[] menus;
  private final double[] prices;
  private final double[] mostReaches;
  private final int[] trying;
  private final int[] chosen;

  /** Row m holds the beats at which one of the first m metrics being tried escapes. */
  private final long[][] escaped;

  private double cost;

  SourceOptimizer(CandidateWidths[] menus) {
    this.menus = menus;
    this.prices = new double[menus.length];
    this.mostReaches = new double[menus.length];
    this.trying = new int[menus.length];
    this.chosen = new int[menus.length];
    this.escaped = new long[menus.length + 1][menus[0].words()];
  }

  /** Sets the terms for the next choice. The price is in reports for each unit of reach. */
  void offer(int metric, double price, double mostReach) {
    prices[metric] = price;
    mostReaches[metric] = mostReach;
    if (reach(metric) > mostReach) {
      chosen[metric] = 0;
    }
  }

  /**
   * Chooses anew, and returns the reports and the price together.
   *
   * @param entries about how many of each metric's candidates to try, evenly spread; {@link #ALL}
   *     for the best
   */
  double choose(int entries) {
    // The last choice is seldom far off, and so cuts most branches.
    cost = reports();
    for (int metric = 0; metric < menus.length; metric++) {
      cost += prices[metric] * reach(metric);
    }
    search(0, 0, 0, entries);
    return cost;
  }

  double reach(int metric) {
    return menus[metric].reaches()[chosen[metric]];
  }

  int reports() {
    int reports = 0;
    for (int metric = 0; metric < menus.length; metric++) {
      reports = menus[metric].addEscapes(chosen[metric], escaped[metric], escaped[metric + 1]);
    }
    return reports;
  }

  private void search(int metric, int reports, double paid, int entries) {
    if (metric == menus.length) {
      cost = reports + paid;
      Arrays.setAll(chosen, i -> trying[i]);
      return;
    }
    double[] reaches = menus[metric].reaches();
    int stride = 1 + reaches.length / entries;
    for (int entry = 0; entry < reaches.length; entry += stride) {
      double paidThen = paid + prices[metric] * reaches[entry];
      if (reaches[entry] > mostReaches[metric] || reports + paidThen >= cost) {
        return;
      }
      int reportsThen = menus[metric].addEscapes(entry, escaped[metric], escaped[metric + 1]);
      if (reportsThen + paidThen < cost) {
        trying[metric] = entry;
        search(metric + 1, reportsThen, paidThen, entries);
      }
    }
  }
}
