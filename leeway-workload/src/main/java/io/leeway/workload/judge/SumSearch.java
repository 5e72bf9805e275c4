package io.leeway.workload.judge;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/**
 * Whether one value from each list can add up to something in an interval. That is hard in general,
 * so after a fixed effort it says yes: the judge never accuses on a guess.
 */
final class SumSearch {
  private static final int MOST_TRIES = 100_000;

  /** Those whose choice matters most come first. */
  private final List<double[]> choices;

  /** The least and the most that the lists from each index onwards can add. */
  private final double[] least;

  private final double[] most;

  private record Branch(int index, double sum) {}

  SumSearch(List<double[]> choices) {
    this.choices =
        choices.stream().sorted(Comparator.comparingDouble(SumSearch::spread).reversed()).toList();
    least = new double[choices.size() + 1];
    most = new double[choices.size() + 1];
    for (int i = choices.size() - 1; i >= 0; i--) {
      DoubleSummaryStatistics values = Arrays.stream(this.choices.get(i)).summaryStatistics();
      least[i] = least[i + 1] + values.getMin();
      most[i] = most[i + 1] + values.getMax();
    }
  }

  boolean reaches(double lo, double hi) {
    Deque<Branch> open = new ArrayDeque<>(List.of(new Branch(0, 0)));
    for (int tries = 0; !open.isEmpty(); tries++) {
      Branch branch = open.pop();
      int index = branch.index();
      if (branch.sum() + most[index] < lo || branch.sum() + least[index] > hi) {
        continue;
      }
      // Going from least to most in strides no longer than the interval, one must land in it.
      if (index == choices.size() || spread(choices.get(index)) <= hi - lo || tries > MOST_TRIES) {
        return true;
      }
      for (double value : choices.get(index)) {
        open.push(new Branch(index + 1, branch.sum() + value));
      }
    }
    return false;
  }

  private static double spread(double[] values) {
    DoubleSummaryStatistics range = Arrays.stream(values).summaryStatistics();
    return range.getMax() - range.getMin();
  }
}
