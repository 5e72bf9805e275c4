package io.leeway.simulation.rivals;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * One metric's widths, by the rule of Olston, Jiang and Widom (SIGMOD 2003). Each period all shrink
 * unasked, and the room goes to those whose burden, escapes over width, is furthest above the sum
 * of their queries' targets.
 */
final class AdaptiveWidths {
  private static final int TARGET_ROUNDS = 10;
  private static final double GENTLE_GROWTH = 0.5;

  private final Budgets budgets;
  private final Tuning tuning;
  private final double[] equalParts;
  private final double[] reaches;
  private final int[] escapes;

  AdaptiveWidths(Budgets budgets, Tuning tuning) {
    this.budgets = budgets;
    this.tuning = tuning;
    this.equalParts = budgets.equalParts();
    this.reaches = equalParts.clone();
    this.escapes = new int[reaches.length];
  }

  double reach(int source) {
    return reaches[source];
  }

  void onEscape(int source) {
    escapes[source]++;
  }

  /** Ends a period, and marks the sources that must be told to grow. */
  void adjust(BitSet grown) {
    for (int source = 0; source < reaches.length; source++) {
      // One that shares no budget has nobody to give its width to.
      reaches[source] *= budgets.budgetsOf()[source].length > 0 ? 1 - tuning.shrink() : 1;
    }
    double[] deviations = deviations();
    double[] room = budgets.room(reaches);
    IntStream.range(0, reaches.length)
        // Growing a filter that nothing escaped from would cost a message and save none.
        .filter(source -> escapes[source] > 0)
        .boxed()
        .sorted(Comparator.comparingDouble(source -> -deviations[source]))
        .forEachOrdered(source -> grow(source, room, grown));
    Arrays.fill(escapes, 0);
  }

  private void grow(int source, double[] room, BitSet grown) {
    double growth = budgets.mostReach(source, reaches[source], room) - reaches[source];
    if (tuning.growth() == Tuning.Growth.GENTLE) {
      growth = Math.min(growth, GENTLE_GROWTH * Math.max(reaches[source], equalParts[source]));
    }
    if (growth > 0) {
      reaches[source] += growth;
      budgets.spend(source, growth, room);
      grown.set(source);
    }
  }

  /** Each burden, less the targets that explain the burdens best. No target is negative. */
  private double[] deviations() {
    double[] deviations = new double[reaches.length];
    Arrays.setAll(deviations, this::burden);
    double[] targets = new double[budgets.count()];
    for (int round = 0; round < TARGET_ROUNDS; round++) {
      for (int budget = 0; budget < targets.length; budget++) {
        int[] members = budgets.members()[budget];
        double rise =
            Math.max(-targets[budget], budgets.total(budget, deviations) / members.length);
        targets[budget] += rise;
        for (int i = 0; rise != 0 && i < members.length; i++) {
          deviations[members[i]] -= rise;
        }
      }
    }
    return deviations;
  }

  /** A filter with no width at all counts as having an equal part, to keep its burden finite. */
  private double burden(int source) {
    double reach = reaches[source] > 0 ? reaches[source] : equalParts[source];
    return reach > 0 ? escapes[source] / reach : 0;
  }
}
