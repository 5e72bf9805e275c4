package io.leeway.protocol.time;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * When an agent takes itself to have sent a report. Both of its clocks may have stood still or been
 * slewed, which it cannot see. Its relay can, by comparing this with the report's arrival.
 *
 * @param sent the true time at sending, if the agent's clocks have kept their rate
 * @param steadyUs how long the readings had held before they began, so that they are right even if
 *     the clocks lag by that much more
 */
public record Dating(TimeInterval sent, Basis basis, long steadyUs) {
  /** The most that it adds to a datagram. */
  public static final int MAX_BYTES = 23;

  /** Steadiness is sent as one byte of whole milliseconds. */
  private static final long STEADY_STEP_US = 1_000;

  private static final long MOST_STEADY_US = 255 * STEADY_STEP_US;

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

  /** Dates a report that says nothing of how steady its readings were. */
  public Dating(TimeInterval sent, Basis basis) {
    this(sent, basis, 0);
  }

  /** Returns the same dating, of readings that had held for so long before they began. */
  public Dating steadyFor(long lengthUs) {
    long keptUs = Math.max(0, Math.min(lengthUs, MOST_STEADY_US));
    return new Dating(sent, basis, keptUs - keptUs % STEADY_STEP_US);
  }

  /** Returns whether the readings were steady for as long as the agent's clock may lag. */
  public boolean coversInstant(TimeInterval arrival) {
    return isCredible(arrival, ClockTimes.UNSEEN_LAG_US + steadyUs);
  }

  /**
   * Returns whether the report may count. One that seems to have been slow may instead come from a
   * clock that lags, and only another round trip can tell which. The agent has its time from the
   * relay, so like ends are compared, and the relay's own uncertainty hides no error.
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
                .octet((int) (given.steadyUs / STEADY_STEP_US)));
  }

  public static @Nullable Dating read(WireReader in) {
    return in.hasRemaining() ? in.optional(Dating::readGiven) : null;
  }

  private static Dating readGiven(WireReader in) {
    TimeInterval sent = in.bracket();
    int basis = in.octet();
    WireReader.require(basis < Basis.values().length, "an unknown basis of a report's time");
    long steadyUs = in.hasRemaining() ? in.octet() * STEADY_STEP_US : 0;
    return new Dating(sent, Basis.values()[basis], steadyUs);
  }
}
