package io.leeway.relay;

import io.leeway.relay.evidence.SourceReport;

/** What one gauge's readings at past beats suggest about the next. */
final class Trend implements SourceReport.Forecast {
  private static final int NOISE_BEATS = 12;
  private static final int LEVEL_BEATS = 10;
  private static final int PERSISTENCE_BEATS = 20;

  /** The noise is unknown until so many moves have been seen. */
  private static final int FEWEST_MOVES = 5;

  /** A spike should not make a quiet gauge look noisy for the next twenty seconds. */
  private static final double OUTLIER = 4;

  /** A value this many typical moves from its level has jumped to a new one. */
  private static final double JUMP = 6;

  /** The deviation of a normal variable over its mean absolute value. */
  private static final double MEAN_TO_DEVIATION = 1.25;

  private double last = Double.NaN;
  private double meanMove;
  private int moves;
  private double level;
  private int beatsAtLevel;
  private double lagProduct;
  private double lagSquare;

  void observe(double value) {
    if (!Double.isNaN(last)) {
      observeMove(Math.abs(value - last));
    }
    if (moves > 2 && Math.abs(value - level) > JUMP * meanMove) {
      beatsAtLevel = 0;
    } else if (beatsAtLevel > 1) {
      lagProduct += ((value - level) * (last - level) - lagProduct) / PERSISTENCE_BEATS;
      lagSquare += ((last - level) * (last - level) - lagSquare) / PERSISTENCE_BEATS;
    }
    beatsAtLevel = Math.min(beatsAtLevel + 1, LEVEL_BEATS);
    level += (value - level) / beatsAtLevel;
    last = value;
  }

  @Override
  public double noise() {
    return moves < FEWEST_MOVES ? Double.NaN : MEAN_TO_DEVIATION * meanMove;
  }

  /**
   * Where a value is likely to be soon. A random walk stays where it is, and white noise goes back
   * to its level; how much of a departure from the level has lately persisted tells which this is.
   */
  @Override
  public double forecast(double value) {
    double persistence = Math.max(0, Math.min(1, lagProduct / lagSquare));
    double forecast = level + (value - level) * persistence;
    return Double.isFinite(forecast) ? forecast : value;
  }

  private void observeMove(double move) {
    double typical = moves < 2 ? move : Math.max(OUTLIER * meanMove, move / OUTLIER);
    moves = Math.min(moves + 1, NOISE_BEATS);
    meanMove += (Math.min(move, typical) - meanMove) / moves;
  }
}
