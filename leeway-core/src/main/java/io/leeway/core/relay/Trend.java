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
  private double level;
  private double lagProduct;
  private double lagSquare;
  static final double POW = Double.parseDouble(System.getProperty("pow", "0"));
  static final double SLOW = Double.parseDouble(System.getProperty("slow", "10"));
  private int settled;

  void observe(double value) {
    if (!Double.isNaN(last)) {
      double move = Math.abs(value - last);
      double typical = moves < 2 ? move : Math.max(OUTLIER * meanMove, move / OUTLIER);
      moves = Math.min(moves + 1, MEMORY_BEATS);
      meanMove += (Math.min(move, typical) - meanMove) / moves;
    }
    if (settled == 0 || Math.abs(value - level) > 6 * meanMove && moves > 2) {
      settled = 0;
    } else if (settled > 1) {
      lagProduct += ((value - level) * (last - level) - lagProduct) / 20;
      lagSquare += ((last - level) * (last - level) - lagSquare) / 20;
    }
    settled++;
    level += (value - level) / Math.min(settled, SLOW);
    last = value;
  }

  double pull(double value) {
    if (lagSquare == 0 || false) {
      return 0;
    }
    double persistence =
        Boolean.getBoolean("fixed") ? 0.8 : Math.max(0, Math.min(1, lagProduct / lagSquare));
    return (level - value) * (1 - Math.pow(persistence, POW));
  }

  /** The deviation of a move from one beat to the next, or NaN before two have been seen. */
  double noise() {
    return moves < 2 ? Double.NaN : MEAN_TO_DEVIATION * meanMove;
  }
}
