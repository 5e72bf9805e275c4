package io.leeway.workload.generator;

/** How a fleet's values move. All but the first are meant to defeat filters. */
public enum Profile {
  /** Each value wanders about its own level, and a site's load rises and falls together. */
  EVERYDAY,
  /** Each value is drawn afresh at every step, 20 to 100% away from its level. */
  WHITE_NOISE,
  /** Values are exactly zero but for short spikes, as error rates are. */
  SPIKES,
  /** Values have either sign, so that sums are near zero and a share of them is nearly nothing. */
  NEAR_ZERO,
  /** The whole fleet moves as one, so that no two moves cancel. */
  LOCKSTEP
}
