package io.leeway.coordinator.probe;

import io.leeway.model.metric.Interval;

/** How one term is probed at one instant, which depends on its kind of reduction. */
sealed interface Prober permits SumProber, ExtremeProber, BandedProber {
  /** Asks for what should bring the merged result down to a width, in ticks. */
  void probe(Interval merged, double width, long nowUs);

  /**
   * The width that readings already at hand give the result, whatever is probed. It leaves out the
   * one tick that rounding gives each reading, which is no more likely to go at another instant.
   */
  long leastWidth(Interval merged);
}
