package io.leeway.workload.judge;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/**
 * Whether one value from each list can add up to something in an interval. That is hard in general,
 * so after a fixed effort it says yes: the judge never reports an offence that it has not proved.
 */
final class SumSearch {
  private static final int MOST_TRIES = 100_000;

  /** Those whose choice matters most come first. */
  private final List<Choice> choices;

  /** The least and the most that the lists from each index onwards can add. */
  private final double[] least;

  private final double[] most;

  private record Choice(double[] values, double least, double most) {
    static Choice of(double[] values) {
      double least = values[0];
      double most = values[0];
      for (double value : values) {
        least = Math.min(least, value);
        most = Math.max(most, value);
      }
      return new Choice(values, least, most);
    }

    double spread() {
      return most - least;
    }
  }

  private record Branch(int index, double sum) {}

  SumSearch(List<double[]> choices) {
    this.choices =
        choices.stream()
            .map(Choice::of)
            .sorted(Comparator.comparingDouble(Choice::spread).reversed())
            .toList();
    least = new double[choices.size() + 1];
    most = new double[choices.size() + 1];
    for (int i = choices.size() - 1; i >= 0; i--) {
      least[i] = least[i + 1] + this.choices.get(i).least();
      most[i] = most[i + 1] + this.choices.get(i).most();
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
      if (index == choices.size() || choices.get(index).spread() <= hi - lo || tries > MOST_TRIES) {
        return true;
      }
      for (double value : choices.get(index).values()) {
        open.push(new Branch(index + 1, branch.sum() + value));
      }
    }
    return false;
  }
}
