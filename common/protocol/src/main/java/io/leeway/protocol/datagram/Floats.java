package io.leeway.protocol.datagram;

/** Narrows a double to a float, which is how filters and spikes travel, in a chosen direction. */
public final class Floats {
  private Floats() {}

  public static float atMost(double value) {
    float nearest = (float) value;
    return nearest > value ? Math.nextDown(nearest) : nearest;
  }
}
