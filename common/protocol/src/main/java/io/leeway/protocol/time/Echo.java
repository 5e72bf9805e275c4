package io.leeway.protocol.time;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * The return half of a round trip that tells the time.
 *
 * @param askedAtUs the asker's monotonic clock when it sent the message that this answers
 * @param heldUs how long the answerer held that message before answering
 * @param time the true time when the answer was sent, as far as the answerer knows it
 */
public record Echo(long askedAtUs, long heldUs, TimeInterval time) {
  /** The true time on arrival: no sooner than it was sent, and at most one round trip later. */
  public TimeFix arrivingAt(long monotonicUs) {
    long elapsedUs = monotonicUs - askedAtUs;
    long inFlightUs = Math.max(0, elapsedUs - heldUs) + 2 * TimeFix.driftUs(elapsedUs);
    return new TimeFix(
        monotonicUs, new TimeInterval(time.earliestUs(), time.latestUs() + inFlightUs));
  }

  public void write(WireWriter out) {
    out.signed(askedAtUs).unsigned(heldUs).bracket(time);
  }

  public static Echo read(WireReader in) {
    return new Echo(in.signed(), in.unsigned(), in.bracket());
  }
}
