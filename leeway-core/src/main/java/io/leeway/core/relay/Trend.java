package io.leeway.core.relay;

/** What one gauge's readings at past beats suggest about the next. */
final class Trend {
  private static final int MEMORY_BEATS = 12;

  /** A spike should not make a quiet gauge look noisy for the next twenty seconds. */
  private static final double OUTLIER = 4;

  /** The deviation of a normal variable over its mean absolute value. */
  private static final double MEAN_TO_DEVIATION = 1.25;

  private double last = Double.NaN;
  private double meanMove;
  private int moves;

  void observe(double value) {
    if (!Double.isNaN(last)) {
      double move = Math.abs(value - last);
      double typical = moves < 2 ? move : Math.max(OUTLIER * meanMove, move / OUTLIER);
      moves = Math.min(moves + 1, MEMORY_BEATS);
      meanMove += (Math.min(move, typical) - meanMove) / moves;
    }
    last = value;
  }

  /** The deviation of a move from one beat to the next, or NaN before two have been seen. */
  double noise() {
    return moves < 2 ? Double.NaN : MEAN_TO_DEVIATION * meanMove;
  }
}
