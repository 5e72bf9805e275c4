package io.leeway.agent;

/** Narrows a double to a float in a chosen direction. */
final class Floats {
  private Floats() {}

  static float atMost(double value) {
    float nearest = (float) value;
    return nearest > value ? Math.nextDown(nearest) : nearest;
  }

  static float atLeast(double value) {
    return -atMost(-value);
  }
}
