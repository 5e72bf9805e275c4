package io.leeway.simulation.trial;

import java.util.List;

/** How many coordinators a trial has. */
public enum ClusterSize {
  /** Each of them answers every query. */
  SMALL(List.of(1, 2, 3, 3, 3, 4, 4, 5), 5),

  /** They share the queries. One that starts with five does so only if it grows. */
  LARGE(List.of(5, 6, 6, 7, 8, 12), 13);

  private final List<Integer> atFirst;
  private final int most;

  ClusterSize(List<Integer> atFirst, int most) {
    this.atFirst = atFirst;
    this.most = most;
  }

  int drawFirst(SeededRandom random) {
    return random.pick(atFirst);
  }

  int most() {
    return most;
  }
}
