package io.leeway.simulation.rivals;

import java.util.ArrayList;
import java.util.List;

/**
 * The settings of adaptive filters. The paper's are greedy growth, 10 s and 0.05.
 *
 * @param periodS how often filters shrink and grow
 * @param shrink the share of its width that every filter gives up each period
 */
public record Tuning(Growth growth, int periodS, double shrink) {
  static final Tuning PAPER = new Tuning(Growth.GREEDY, 10, 0.05);
  static final Tuning UNIFORM = new Tuning(Growth.NONE, 10, 0);

  private static final List<Integer> PERIODS_S = List.of(5, 10, 20, 40);
  private static final List<Double> SHRINKS = List.of(0.01, 0.05, 0.1, 0.2, 0.4);

  /** How much a burdened filter may take of the room that shrinking has made. */
  public enum Growth {
    NONE,

    /** All that it can, as in the paper. With hundreds of members a few then take everything. */
    GREEDY,

    /** Enough to grow by half, so that more of them get some. */
    GENTLE
  }

  static List<Tuning> sweep() {
    List<Tuning> sweep = new ArrayList<>(List.of(UNIFORM));
    for (Growth growth : List.of(Growth.GREEDY, Growth.GENTLE)) {
      for (int periodS : PERIODS_S) {
        SHRINKS.forEach(shrink -> sweep.add(new Tuning(growth, periodS, shrink)));
      }
    }
    return sweep;
  }
}
