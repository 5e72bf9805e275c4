package io.leeway.workload.judge;

import java.util.Arrays;

/**
 * Adds up servers' values by key, none of which is negative. A server may have several candidate
 * steps, and some servers may be left out, so each sum is a range.
 */
final class KeyedSums {
  static final int NO_KEY = -1;

  private static final int CELL = 3;

  /** Gives the value of one of a server's series at a step. */
  interface Reading {
    double at(int step, int series);
  }

  /** The least and the most, for each key. */
  private static final class Extremes {
    final double[] least;
    final double[] most;

    Extremes(int keys) {
      least = new double[keys];
      most = new double[keys];
    }
  }

  private final Extremes ofTheSure;
  private final Extremes ofThePossible;

  /** The most that any one of the possible servers adds. */
  private final double[] largest;

  KeyedSums(int keys) {
    this.ofTheSure = new Extremes(keys);
    this.ofThePossible = new Extremes(keys);
    this.largest = new double[keys];
  }

  /**
   * Returns the cells of a server whose series have these keys, and which holds one of a run of
   * steps. A cell is three numbers: a key, and the least and the most that its series add up to.
   */
  static double[] cellsOf(int[] keyBySeries, Reading reading, int oldest, int newest) {
    long[] byKey = new long[keyBySeries.length];
    int selected = 0;
    for (int series = 0; series < keyBySeries.length && oldest <= newest; series++) {
      if (keyBySeries[series] != NO_KEY) {
        byKey[selected++] = (long) keyBySeries[series] << Integer.SIZE | series;
      }
    }
    Arrays.sort(byKey, 0, selected);
    double[] cells = new double[CELL * selected];
    int filled = 0;
    for (int from = 0, until = 0; from < selected; from = until) {
      int key = keyBySeries[(int) byKey[from]];
      while (until < selected && keyBySeries[(int) byKey[until]] == key) {
        until++;
      }
      double least = Double.POSITIVE_INFINITY;
      double most = 0;
      for (int step = oldest; step <= newest; step++) {
        double sum = 0;
        for (int index = from; index < until; index++) {
          sum += reading.at(step, (int) byKey[index]);
        }
        least = Math.min(least, sum);
        most = Math.max(most, sum);
      }
      cells[filled++] = key;
      cells[filled++] = least;
      cells[filled++] = most;
    }
    return Arrays.copyOf(cells, filled);
  }

  /** Adds the {@linkplain #cellsOf cells} of a server. */
  void add(double[] cells, boolean isSure) {
    Extremes sums = isSure ? ofTheSure : ofThePossible;
    for (int at = 0; at < cells.length; at += CELL) {
      int key = (int) cells[at];
      sums.least[key] += cells[at + 1];
      sums.most[key] += cells[at + 2];
      if (!isSure) {
        largest[key] = Math.max(largest[key], cells[at + 2]);
      }
    }
  }

  /** Returns a key's sum, once every server of the choice has been added. */
  Range sum(int key, Choice members) {
    int mostLeftOut = members.possible.length - members.fewest;
    double least = Math.max(0, ofThePossible.least[key] - mostLeftOut * largest[key]);
    double most = Math.min(ofThePossible.most[key], members.most * largest[key]);
    return new Range(ofTheSure.least[key] + least, ofTheSure.most[key] + most)
        .allowingForRounding();
  }
}
