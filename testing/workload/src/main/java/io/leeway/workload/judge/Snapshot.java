package io.leeway.workload.judge;

import io.leeway.workload.Expression;
import io.leeway.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The fleet at one instant. It looks each source up once, however many answers depend on it. */
final class Snapshot {
  private static final int NOT_LOOKED_UP = Integer.MIN_VALUE;

  private final Workload workload;
  private final Truth truth;
  private final long instantUs;
  private final int[] oldestSteps;
  private final int[] newestSteps;

  Snapshot(Workload workload, Truth truth, long instantUs) {
    this.workload = workload;
    this.truth = truth;
    this.instantUs = instantUs;
    this.oldestSteps = new int[workload.fleet().size()];
    this.newestSteps = new int[workload.fleet().size()];
    Arrays.fill(oldestSteps, NOT_LOOKED_UP);
  }

  /**
   * The values that the members may have had.
   *
   * @param blanksAllowed whether a member that may have no value yet can count as anything in the
   *     metric's range; if not, it counts as its first value, provided that one was on its way
   */
  PossibleValues of(Expression expression, int[] members, boolean blanksAllowed) {
    int metric = workload.outline().metricIndex(expression.metric());
    double[] certain = new double[members.length];
    int certainCount = 0;
    List<double[]> choices = new ArrayList<>();
    int blanks = 0;
    for (int source : members) {
      lookUp(source);
      int oldest = blanksAllowed ? oldestSteps[source] : Math.max(0, oldestSteps[source]);
      int newest = newestSteps[source];
      if (oldest == Truth.NO_STEP || newest == Truth.NO_STEP) {
        blanks++;
      } else if (oldest == newest) {
        certain[certainCount++] = workload.values().get(newest, source, metric);
      } else {
        double[] held = new double[newest - oldest + 1];
        Arrays.setAll(held, i -> workload.values().get(oldest + i, source, metric));
        choices.add(held);
      }
    }
    return new PossibleValues(
        Arrays.copyOf(certain, certainCount),
        choices,
        blanks,
        workload.outline().metrics().get(metric));
  }

  /**
   * Returns whether some choice of the members can have an aggregate in the interval. Every
   * aggregate is at its least with the lowest of the possible members, and at its greatest with the
   * highest.
   */
  boolean admits(Expression expression, Choice members, PossibleValues ofTheSure, Range interval) {
    if (members.isExact()) {
      return ofTheSure.admit(expression, interval.lo(), interval.hi());
    }
    PossibleValues others = of(expression, members.possible, /* blanksAllowed= */ true);
    double[] lows = others.sortedLows();
    double[] highs = others.sortedHighs();
    for (int taken = members.fewest; taken <= members.most; taken++) {
      PossibleValues lowest = ofTheSure.with(Arrays.copyOf(lows, taken));
      PossibleValues highest =
          ofTheSure.with(Arrays.copyOfRange(highs, highs.length - taken, highs.length));
      if (lowest.admit(expression, Double.NEGATIVE_INFINITY, interval.hi())
          && highest.admit(expression, interval.lo(), Double.POSITIVE_INFINITY)) {
        return true;
      }
    }
    return false;
  }

  private void lookUp(int source) {
    if (oldestSteps[source] == NOT_LOOKED_UP) {
      oldestSteps[source] = truth.oldestStep(source, instantUs);
      newestSteps[source] = truth.newestStep(source, instantUs);
    }
  }
}
