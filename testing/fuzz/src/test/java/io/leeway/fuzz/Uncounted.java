package io.leeway.fuzz;

import io.leeway.network.TrafficCounter;

/** Ignores a port's traffic. */
public final class Uncounted implements TrafficCounter {
  @Override
  public void sent(int bytes) {}

  @Override
  public void received(int bytes, int reports) {}
}
