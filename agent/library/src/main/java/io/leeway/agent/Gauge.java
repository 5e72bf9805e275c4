package io.leeway.agent;

/** One number that a server tracks. Any thread may set it. It is unknown until it is first set. */
public final class Gauge {
  private final History history;
  private final Runnable wakeUp;
  private volatile double tripBelow = Double.NEGATIVE_INFINITY;
  private volatile double tripAbove = Double.POSITIVE_INFINITY;
  private volatile boolean tripped;

  Gauge(History history, Runnable wakeUp) {
    this.history = history;
    this.wakeUp = wakeUp;
  }

  /**
   * Sets the value, which stands until the next call. Neither blocks nor allocates. An infinite
   * value is kept as the largest double, for which answers are open on that side too.
   */
  public void set(double value) {
    history.add(Math.max(-Double.MAX_VALUE, Math.min(Double.MAX_VALUE, value)));
    if ((value > tripAbove || value < tripBelow) && !tripped) {
      tripped = true;
      wakeUp.run();
    }
  }

  /** Says that the value is unknown, so that answers are widened and not frozen. */
  public void clear() {
    set(Double.NaN);
  }

  History history() {
    return history;
  }

  double tripBelow() {
    return tripBelow;
  }

  double tripAbove() {
    return tripAbove;
  }

  void tripOutside(double below, double above) {
    tripBelow = below;
    tripAbove = above;
  }

  /** Whether a value has gone outside the trip points since the last call. */
  boolean takeTripped() {
    if (!tripped) {
      return false;
    }
    tripped = false;
    return true;
  }
}
