package io.leeway.simulation.rivals;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the queries on one metric ask of its filters' reaches (a reach is half a width). The reaches
 * of a total's members must fit in its limit together. A max, min or quantile caps each member.
 *
 * @param members by budget
 * @param limits by budget
 * @param budgetsOf by source
 * @param caps by source; infinite where nothing caps it
 */
record Budgets(int[][] members, double[] limits, int[][] budgetsOf, double[] caps) {

  static Budgets of(AccuracyJudge judge, int metric, int sources) {
    List<int[]> members = new ArrayList<>();
    List<Double> limits = new ArrayList<>();
    double[] caps = uncapped(sources);
    for (int i = 0; i < judge.questions().size(); i++) {
      RivalQuery question = judge.questions().get(i);
      if (question.metric() != metric) {
        continue;
      }
      double allowance = judge.meanAllowance(i);
      // A total that allows nothing has nothing to share.
      if (question.expression().isRanked() || allowance == 0) {
        for (int source : question.members()) {
          caps[source] = Math.min(caps[source], allowance);
        }
      } else {
        members.add(question.members());
        limits.add(allowance);
      }
    }
    return of(
        members.toArray(int[][]::new), limits.stream().mapToDouble(limit -> limit).toArray(), caps);
  }

  static Budgets of(int[][] members, double[] limits, double[] caps) {
    IntStream.Builder[] budgetsOf = new IntStream.Builder[caps.length];
    Arrays.setAll(budgetsOf, source -> IntStream.builder());
    for (int budget = 0; budget < members.length; budget++) {
      for (int source : members[budget]) {
        budgetsOf[source].add(budget);
      }
    }
    int[][] built = Arrays.stream(budgetsOf).map(of -> of.build().toArray()).toArray(int[][]::new);
    return new Budgets(members, limits, built, caps);
  }

  /** As if max, min and quantiles were free, which no cleverness with ceilings can improve on. */
  Budgets totalsOnly() {
    return new Budgets(members, limits, budgetsOf, uncapped(caps.length));
  }

  int count() {
    return limits.length;
  }

  /** The sum over a budget's members of something given by source. */
  double total(int budget, double[] bySource) {
    double total = 0;
    for (int source : members[budget]) {
      total += bySource[source];
    }
    return total;
  }

  /** What these reaches leave of each budget. */
  double[] room(double[] reaches) {
    return IntStream.range(0, count()).mapToDouble(b -> limits[b] - total(b, reaches)).toArray();
  }

  /** The furthest that a source's reach could grow within the room. */
  double mostReach(int source, double reach, double[] room) {
    double most = caps[source];
    for (int budget : budgetsOf[source]) {
      most = Math.min(most, reach + Math.max(0, room[budget]));
    }
    return most;
  }

  void spend(int source, double growth, double[] room) {
    for (int budget : budgetsOf[source]) {
      room[budget] -= growth;
    }
  }

  /** Each source's equal part of the budget that is strictest on it. */
  double[] equalParts() {
    double[] reaches = caps.clone();
    for (int budget = 0; budget < count(); budget++) {
      for (int source : members[budget]) {
        reaches[source] = Math.min(reaches[source], limits[budget] / members[budget].length);
      }
    }
    return reaches;
  }

  private static double[] uncapped(int sources) {
    double[] caps = new double[sources];
    Arrays.fill(caps, Double.POSITIVE_INFINITY);
    return caps;
  }
}
