package io.leeway.agent;

import io.leeway.protocol.datagram.MoveRule;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.time.EstimateTimes;
import io.leeway.protocol.time.TokenBucket;
import java.util.OptionalDouble;

/**
 * Decides when one gauge's value is sent between beats, for the sake of estimates. It is centred on
 * the value last sent, in a report, an alarm or a move. Nothing here affects what a report says.
 */
final class MoveFilter {
  /** A limit of last resort. The relay keeps to the cluster's budget by widening deadbands. */
  private static final double MOVES_PER_SECOND = 5;

  private static final int BURST = 8;
  private static final long RETRY_US = (long) (1e6 / MOVES_PER_SECOND);
  private static final long NEVER = Long.MAX_VALUE;

  private final Gauge gauge;
  private final TokenBucket allowance;
  private MoveRule rule = MoveRule.NONE;
  private boolean isPaused;
  private long orderedAtUs;
  private double sent = Double.NaN;
  private long sentForUs = Long.MIN_VALUE;
  private long checkAtUs = NEVER;

  MoveFilter(Gauge gauge, long nowUs) {
    this.gauge = gauge;
    this.allowance = new TokenBucket(BURST, MOVES_PER_SECOND, nowUs);
  }

  void obey(MoveRule newRule, long nowUs) {
    rule = newRule;
    orderedAtUs = nowUs;
    recentre(nowUs);
  }

  /** Until the next beat's report. */
  void pause(long nowUs) {
    isPaused = true;
    recentre(nowUs);
  }

  /** A beat's report was sent. A move that was sent since the beat is newer, and stands. */
  void onReport(Reading reading, long beatUs, long nowUs) {
    if (nowUs - orderedAtUs > EstimateTimes.RULE_LIFETIME_US) {
      rule = MoveRule.NONE;
    }
    if (sentForUs <= beatUs) {
      sent = reading.middle();
    }
    sentForUs = Long.MIN_VALUE;
    isPaused = false;
    recentre(nowUs);
  }

  /** The relay was sent the value that the gauge had at this time of the cluster's. */
  void onSent(double value, long instantUs, long nowUs) {
    sent = value;
    sentForUs = instantUs;
    recentre(nowUs);
  }

  /** The present value, if it is to be sent. */
  OptionalDouble takeMove(long nowUs) {
    if (!gauge.moveTripPoints().takeTripped() && nowUs < checkAtUs) {
      return OptionalDouble.empty();
    }
    checkAtUs = NEVER;
    setTripPoints();
    double value = gauge.history().latest();
    if (!Double.isFinite(value) || !gauge.moveTripPoints().isOutside(value)) {
      return OptionalDouble.empty();
    }
    if (allowance.tryTake(nowUs)) {
      return OptionalDouble.of(value);
    }
    // Until the retry, a gauge that is set very often must not wake the agent each time.
    gauge.moveTripPoints().set(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);
    checkAtUs = nowUs + RETRY_US;
    return OptionalDouble.empty();
  }

  /** When {@link #takeMove} must be called even if the gauge is not set. */
  long checkAtUs() {
    return checkAtUs;
  }

  private void setTripPoints() {
    MoveRule inForce = isPaused ? MoveRule.NONE : rule;
    gauge.moveTripPoints().set(inForce.lowerLimit(sent), inForce.upperLimit(sent));
  }

  /** The value may be outside the new limits already, and not be set again for a long time. */
  private void recentre(long nowUs) {
    setTripPoints();
    boolean isOutside = gauge.moveTripPoints().isOutside(gauge.history().latest());
    checkAtUs = isOutside ? nowUs : NEVER;
  }
}
