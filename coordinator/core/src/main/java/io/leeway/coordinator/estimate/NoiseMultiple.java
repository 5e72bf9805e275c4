package io.leeway.coordinator.estimate;

import io.leeway.link.Moves;

/**
 * Keeps estimates within their budget. No deadband is narrower than this multiple of its source's
 * noise, and the multiple rises while too much is being sent. So the noisiest sources fall silent
 * first: they send the most, and what they send is soonest out of date.
 */
final class NoiseMultiple {
  private static final double LEAST = 0.4;
  private static final double MOST = 1_000;
  private static final double FIRST = 2;

  /** Traffic falls about as the square of the multiple, so this corrects less than all at once. */
  private static final double GAIN = 0.4;

  private static final double FASTEST_RISE = 1.6;
  private static final double FASTEST_FALL = 0.8;

  private double multiple = FIRST;
  private long sourceMessages;
  private long coordinatorReports;

  void count(Moves moves) {
    sourceMessages += moves.heard();
    coordinatorReports += 1 + moves.reports();
  }

  /**
   * The multiple for the next plan.
   *
   * @param allowed how many messages the budget allowed since the last. It limits both what sources
   *     send and what the coordinator receives
   */
  double adapt(double allowed) {
    if (allowed > 0) {
      double step = Math.pow(Math.max(sourceMessages, coordinatorReports) / allowed, GAIN);
      multiple *= Math.max(FASTEST_FALL, Math.min(FASTEST_RISE, step));
      multiple = Math.max(LEAST, Math.min(MOST, multiple));
    }
    sourceMessages = 0;
    coordinatorReports = 0;
    return multiple;
  }
}
