package io.leeway.workload.judge;

import java.util.Arrays;

/**
 * Adds up servers' values by key, none of which is negative. A server may have several candidate
 * steps, and some servers may be left out, so each sum is a range.
 */
final class KeyedSums {
  static final int NO_KEY = -1;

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

  private final int[] keyByLabelSet;
  private final double[] certain;
  private final Extremes ofTheSure;
  private final Extremes ofThePossible;

  /** The most that any one of the possible servers adds. */
  private final double[] largest;

  // These are zero between servers.
  private final Extremes ofServer;
  private final double[] ofStep;

  KeyedSums(int keys, int[] keyByLabelSet) {
    this.keyByLabelSet = keyByLabelSet;
    this.certain = new double[keys];
    this.ofTheSure = new Extremes(keys);
    this.ofThePossible = new Extremes(keys);
    this.largest = new double[keys];
    this.ofServer = new Extremes(keys);
    this.ofStep = new double[keys];
  }

  /** Adds a server whose series have these labels, and which holds one of a run of steps. */
  void add(int[] labelSets, Reading reading, int oldest, int newest, boolean isSure) {
    if (isSure && oldest == newest) {
      read(labelSets, reading, oldest, certain);
      return;
    }
    int[] keys =
        Arrays.stream(labelSets)
            .map(set -> keyByLabelSet[set])
            .filter(key -> key != NO_KEY)
            .toArray();
    for (int step = oldest; step <= newest; step++) {
      read(labelSets, reading, step, ofStep);
      for (int key : keys) {
        ofServer.least[key] =
            step == oldest ? ofStep[key] : Math.min(ofServer.least[key], ofStep[key]);
        ofServer.most[key] = Math.max(ofServer.most[key], ofStep[key]);
      }
      for (int key : keys) {
        ofStep[key] = 0;
      }
    }
    Extremes sums = isSure ? ofTheSure : ofThePossible;
    for (int key : keys) {
      sums.least[key] += ofServer.least[key];
      sums.most[key] += ofServer.most[key];
      largest[key] = Math.max(largest[key], isSure ? 0 : ofServer.most[key]);
      ofServer.least[key] = 0;
      ofServer.most[key] = 0;
    }
  }

  /** Returns a key's sum, once every server of the choice has been added. */
  Range sum(int key, Choice members) {
    int mostLeftOut = members.possible.length - members.fewest;
    double least = Math.max(0, ofThePossible.least[key] - mostLeftOut * largest[key]);
    double most = Math.min(ofThePossible.most[key], members.most * largest[key]);
    return new Range(
            certain[key] + ofTheSure.least[key] + least, certain[key] + ofTheSure.most[key] + most)
        .allowingForRounding();
  }

  private void read(int[] labelSets, Reading reading, int step, double[] sums) {
    for (int series = 0; series < labelSets.length; series++) {
      int key = keyByLabelSet[labelSets[series]];
      if (key != NO_KEY) {
        sums[key] += reading.at(step, series);
      }
    }
  }
}
