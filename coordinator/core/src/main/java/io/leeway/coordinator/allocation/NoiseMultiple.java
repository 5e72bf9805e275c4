package io.leeway.coordinator.allocation;

import io.leeway.link.Moves;

/**
 * Keeps estimates within their budget. No deadband is narrower than this multiple of its source's
 * noise, and the multiple rises while too much is being sent. So the noisiest sources fall silent
 * first: they send the most, and what they send is soonest out of date.
 */
final class NoiseMultiple {
  private static final double LEAST = 2.5;
  private static final double MOST = 1_000;
  private static final double FIRST = 6;

  /** Traffic falls about as the square of the multiple, so this corrects less than all at once. */
  private static final double GAIN = 0.4;

  private static final double FASTEST_RISE = 1.6;
  private static final double FASTEST_FALL = 0.8;

  /** The share of the budget that is kept for the largest moves, whatever else is sent. */
  private static final double RESERVED_SHARE = 0.1;

  private double multiple = FIRST;
  private long moves;
  private long otherMessages;
  private long reports;

  void count(Moves news) {
    moves += news.movesHeard();
    otherMessages += news.othersHeard();
    reports += news.reports();
  }

  /**
   * The multiple for the next plan.
   *
   * @param allowed how many messages the budget allowed since the last. Alarms and polls come out
   *     of it first. The rest limits both the moves that sources send and those that are passed on
   */
  double adapt(double allowed) {
    if (allowed > 0) {
      double left = Math.max(RESERVED_SHARE * allowed, allowed - otherMessages);
      double step = Math.pow(Math.max(moves, reports) / left, GAIN);
      multiple *= Math.max(FASTEST_FALL, Math.min(FASTEST_RISE, step));
      multiple = Math.max(LEAST, Math.min(MOST, multiple));
    }
    moves = 0;
    otherMessages = 0;
    reports = 0;
    return multiple;
  }
}
