package io.leeway.agent;

/** One number that a server tracks. Any thread may set it. It is unknown until it is first set. */
public final class Gauge {
  private final History history;
  private final TripPoints tripPoints;

  Gauge(History history, Runnable wakeUp) {
    this.history = history;
    this.tripPoints = new TripPoints(wakeUp);
  }

  /**
   * Sets the value, which stands until the next call. Neither blocks nor allocates. An infinite
   * value is kept as the largest double, for which answers are open on that side too.
   */
  public void set(double value) {
    history.add(Math.max(-Double.MAX_VALUE, Math.min(Double.MAX_VALUE, value)));
    tripPoints.check(value);
  }

  /** Says that the value is unknown, so that answers are widened and not frozen. */
  public void clear() {
    set(Double.NaN);
  }

  /** Returns the value that a number in a gauge's history stands for. */
  static double valueOf(double kept) {
    return Math.abs(kept) == Double.MAX_VALUE ? kept * Double.POSITIVE_INFINITY : kept;
  }

  History history() {
    return history;
  }

  TripPoints tripPoints() {
    return tripPoints;
  }
}
