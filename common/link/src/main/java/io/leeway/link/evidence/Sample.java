package io.leeway.link.evidence;

import io.leeway.model.metric.Interval;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * One metric of one source as a relay passes it on, in ticks.
 *
 * @param reading what it was at the digest's instant
 * @param filter where it is at every later instant for which the source is present and not updated
 * @param centre what stands in for it in pools until the next update
 * @param noise its typical move from beat to beat, or NaN if that is not known yet
 * @param extremes the reading, stretched to take in any spikes since the last beat
 */
public record Sample(
    Interval reading, Interval filter, long centre, float noise, Interval extremes) {

  /** Everything is written relative to the reading, so most numbers are short. */
  void write(WireWriter out) {
    reading.write(out);
    writeAround(filter, out);
    out.signed(centre - reading.lo()).float32(noise);
    writeAround(extremes, out);
  }

  static Sample read(WireReader in) {
    Interval reading = Interval.read(in);
    return new Sample(
        reading,
        readAround(reading, in),
        reading.lo() + in.signed(),
        in.float32(),
        readAround(reading, in));
  }

  private void writeAround(Interval outer, WireWriter out) {
    out.unsigned(reading.lo() - outer.lo()).unsigned(outer.hi() - reading.hi());
  }

  private static Interval readAround(Interval inner, WireReader in) {
    long lo = inner.lo() - in.unsigned();
    long hi = inner.hi() + in.unsigned();
    WireReader.require(lo <= inner.lo() && hi >= inner.hi(), "a sample overflows");
    return new Interval(lo, hi);
  }
}
