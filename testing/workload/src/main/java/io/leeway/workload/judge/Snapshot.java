package io.leeway.workload.judge;

import io.leeway.workload.Expression;
import io.leeway.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The fleet at one instant. It looks each source up once, however many answers depend on it. */
final class Snapshot {
  private static final int NOT_LOOKED_UP = Integer.MIN_VALUE;

  private final Workload workload;
  private final Truth truth;
  private final long instantUs;
  private final int[] oldestSteps;
  private final int[] newestSteps;
  private final Map<Holders, PossibleValues> held = new HashMap<>();
  private final Map<Pick, Extremes> extremes = new HashMap<>();

  /** The members are compared by identity, since answers that share them share a roll call. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Holders(int metric, int[] members, boolean blanksAllowed) {}

  private record Extremes(PossibleValues lowest, PossibleValues highest) {}

  /** A pick has all the sure members, and so many of the others. */
  private record Pick(PossibleValues sure, PossibleValues others, int taken) {
    Extremes extremes() {
      double[] highs = others.sortedHighs();
      return new Extremes(
          sure.with(Arrays.copyOf(others.sortedLows(), taken)),
          sure.with(Arrays.copyOfRange(highs, highs.length - taken, highs.length)));
    }
  }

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
    return held.computeIfAbsent(
        new Holders(metric, members, blanksAllowed),
        first -> gather(metric, members, blanksAllowed));
  }

  /** Frees the values that were kept for answers with the same members. */
  void forgetMembers() {
    held.clear();
    extremes.clear();
  }

  private PossibleValues gather(int metric, int[] members, boolean blanksAllowed) {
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
    for (int taken = members.fewest; taken <= members.most; taken++) {
      Pick pick = new Pick(ofTheSure, others, taken);
      // The first pick nearly always settles it, and to keep them all would fill the heap.
      Extremes ends =
          taken == members.fewest
              ? extremes.computeIfAbsent(pick, Pick::extremes)
              : pick.extremes();
      if (ends.lowest().admit(expression, Double.NEGATIVE_INFINITY, interval.hi())
          && ends.highest().admit(expression, interval.lo(), Double.POSITIVE_INFINITY)) {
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
