package io.leeway.agent;

/** Two levels that a gauge's writer compares each value with, to wake the agent's thread. */
final class TripPoints {
  private final Runnable wakeUp;
  private volatile double below = Double.NEGATIVE_INFINITY;
  private volatile double above = Double.POSITIVE_INFINITY;
  private volatile boolean tripped;

  TripPoints(Runnable wakeUp) {
    this.wakeUp = wakeUp;
  }

  /** Any thread may call. Neither blocks nor allocates. */
  void check(double value) {
    if ((value > above || value < below) && !tripped) {
      tripped = true;
      wakeUp.run();
    }
  }

  void set(double newBelow, double newAbove) {
    below = newBelow;
    above = newAbove;
  }

  /** Whether a value has gone outside them since the last call. */
  boolean takeTripped() {
    if (!tripped) {
      return false;
    }
    tripped = false;
    return true;
  }
}
