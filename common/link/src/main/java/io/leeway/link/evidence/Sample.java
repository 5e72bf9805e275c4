package io.leeway.link.evidence;

import io.leeway.model.metric.Interval;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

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

  private static final int KNOWN = 1;
  private static final int WIDE_READING = 2;
  private static final int NEW_FILTER = 4;
  private static final int SPIKED = 8;

  public Sample {
    noise = Noise.rounded(noise);
  }

  /**
   * Writes a sample, or that the value is unknown. A session's first digest has one for every
   * source, so it is kept short: about 10 bytes.
   *
   * <pre>
   * flags | lo | width if any | filter if it is not the previous one | centre | noise | extremes if any
   * </pre>
   *
   * @param previous of the same metric, in the update before this one
   */
  static void write(@Nullable Sample sample, @Nullable Sample previous, WireWriter out) {
    if (sample == null) {
      out.octet(0);
    } else {
      sample.write(previous, out);
    }
  }

  static @Nullable Sample read(@Nullable Sample previous, WireReader in) {
    int flags = in.octet();
    if (!has(flags, KNOWN)) {
      return null;
    }
    long lo = in.signed();
    Interval reading = new Interval(lo, has(flags, WIDE_READING) ? lo + in.unsigned() : lo);
    Interval filter =
        has(flags, NEW_FILTER) || previous == null ? readAround(reading, in) : previous.filter;
    WireReader.require(filter.contains(reading), "a reading is outside its filter");
    long centre = lo + in.signed();
    float noise = Noise.read(in);
    return new Sample(
        reading, filter, centre, noise, has(flags, SPIKED) ? readAround(reading, in) : reading);
  }

  private void write(@Nullable Sample previous, WireWriter out) {
    int flags =
        KNOWN
            | (reading.width() > 0 ? WIDE_READING : 0)
            | (previous != null && previous.filter.equals(filter) ? 0 : NEW_FILTER)
            | (extremes.equals(reading) ? 0 : SPIKED);
    out.octet(flags).signed(reading.lo());
    if (has(flags, WIDE_READING)) {
      out.unsigned(reading.width());
    }
    if (has(flags, NEW_FILTER)) {
      writeAround(filter, out);
    }
    Noise.write(noise, out.signed(centre - reading.lo()));
    if (has(flags, SPIKED)) {
      writeAround(extremes, out);
    }
  }

  private static boolean has(int flags, int flag) {
    return (flags & flag) != 0;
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
