package io.leeway.protocol.time;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * When an agent takes itself to have sent a report. Both of its clocks may have stood still or been
 * slewed, which it cannot see. Its relay can, by comparing this with the report's arrival.
 *
 * @param sent the true time at sending, if the agent's clocks have kept their rate
 * @param coveredUs how long before their instant the readings hold too, so that they are right even
 *     if the clocks lag by that much
 */
public record Dating(TimeInterval sent, Basis basis, long coveredUs) {
  /** The most that it adds to a datagram. */
  public static final int MAX_BYTES = 23;

  /** The covered time is sent as one byte of whole milliseconds. */
  private static final long STEP_US = 1_000;

  private static final long MOST_COVERED_US = 255 * STEP_US;

  /**
   * What the agent's idea of the report's instant rests on. The order is part of the wire format.
   */
  public enum Basis {
    /** It rests on round trips from before the instant. */
    EARLIER_ROUND_TRIPS,
    /** The same, and one of the latest has shown its clock to be wrong. */
    DOUBTED,
    /** It also rests on a round trip that began after the instant. */
    CONFIRMED
  }

  /** Dates a report whose readings cover any lag that leaves it credible, as older agents' do. */
  public Dating(TimeInterval sent, Basis basis) {
    this(sent, basis, ClockTimes.UNSEEN_LAG_US);
  }

  /** Returns the same dating, of readings that hold for so long before their instant. */
  public Dating covering(long lengthUs) {
    long keptUs = Math.min(lengthUs, MOST_COVERED_US);
    return new Dating(sent, basis, keptUs - keptUs % STEP_US);
  }

  /** Returns whether the readings go back as far as the agent's clock may lag. */
  public boolean coversInstant(TimeInterval arrival) {
    return isCredible(arrival, coveredUs);
  }

  /**
   * Returns whether the report's stamps may be believed. One that seems to have been slow may
   * instead come from a clock that lags, and only another round trip can tell which. The agent has
   * its time from the relay, so like ends are compared, and the relay's own uncertainty hides no
   * error.
   */
  public boolean isCredible(TimeInterval arrival) {
    return isCredible(arrival, ClockTimes.UNSEEN_LAG_US);
  }

  private boolean isCredible(TimeInterval arrival, long coveredLagUs) {
    return switch (basis) {
      case CONFIRMED -> true;
      case DOUBTED -> false;
      case EARLIER_ROUND_TRIPS ->
          sent.earliestUs() <= arrival.latestUs()
              && sent.earliestUs() <= arrival.earliestUs() + ReportTimes.SITE_ROUND_TRIP_US
              && sent.latestUs() >= arrival.latestUs() - coveredLagUs;
    };
  }

  /** Returns how much of the covered time is left if the report's whole delay is a lag. */
  public long spareUs(TimeInterval arrival) {
    return coveredUs - Math.max(0, arrival.latestUs() - sent.latestUs());
  }

  /** Returns whether the report arrived more than so long after the latest time of its sending. */
  public boolean isLateBy(long delayUs, TimeInterval arrival) {
    return sent.latestUs() < arrival.earliestUs() - delayUs;
  }

  public static void write(@Nullable Dating dating, WireWriter out) {
    out.optional(
        dating,
        (given, o) ->
            o.bracket(given.sent)
                .octet(given.basis.ordinal())
                .octet((int) (given.coveredUs / STEP_US)));
  }

  public static @Nullable Dating read(WireReader in) {
    return in.hasRemaining() ? in.optional(Dating::readGiven) : null;
  }

  private static Dating readGiven(WireReader in) {
    TimeInterval sent = in.bracket();
    int basis = in.octet();
    WireReader.require(basis < Basis.values().length, "an unknown basis of a report's time");
    Dating dating = new Dating(sent, Basis.values()[basis]);
    return in.hasRemaining() ? dating.covering(in.octet() * STEP_US) : dating;
  }
}
