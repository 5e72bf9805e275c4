package io.leeway.protocol.time;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * A step of a host's wall clock against its monotonic clock, or several in quick succession.
 *
 * @param atUs what the wall clock said just afterwards
 * @param sizeUs negative for a step backwards
 */
public record ClockStep(long atUs, long sizeUs) {
  public void write(WireWriter out) {
    out.signed(atUs).signed(sizeUs);
  }

  public static ClockStep read(WireReader in) {
    return new ClockStep(in.signed(), in.signed());
  }
}
