package io.leeway.simulation.rivals;

import java.util.ArrayList;
import java.util.List;

/**
 * The settings of adaptive filters. The paper's are an equal start, greedy growth, 10 s and 0.05.
 *
 * @param periodS how often filters shrink and grow
 * @param shrink the share of its width that every filter gives up each period
 */
public record Tuning(Start start, Growth growth, int periodS, double shrink) {
  static final Tuning PAPER = new Tuning(Start.EQUAL, Growth.GREEDY, 10, 0.05);
  static final Tuning UNIFORM = new Tuning(Start.EQUAL, Growth.NONE, 10, 0);

  private static final List<Integer> PERIODS_S = List.of(2, 5, 10, 20, 40);
  private static final List<Double> SHRINKS = List.of(0.01, 0.05, 0.1, 0.2, 0.4);

  /** How a budget is first split. It matters, since a run is too short for widths to settle. */
  public enum Start {
    EQUAL,

    /** In proportion to the first values. */
    BY_SIZE
  }

  /** How much a burdened filter may take of the room that shrinking has made. */
  public enum Growth {
    NONE,

    /** All that it can, as in the paper. With hundreds of members a few then take everything. */
    GREEDY,

    /** Enough to grow by half, so that more of them get some. */
    GENTLE
  }

  static List<Tuning> sweep() {
    List<Tuning> sweep = new ArrayList<>();
    for (Start start : Start.values()) {
      sweep.add(new Tuning(start, Growth.NONE, UNIFORM.periodS, 0));
      for (Growth growth : List.of(Growth.GREEDY, Growth.GENTLE)) {
        for (int periodS : PERIODS_S) {
          SHRINKS.forEach(shrink -> sweep.add(new Tuning(start, growth, periodS, shrink)));
        }
      }
    }
    return sweep;
  }
}
