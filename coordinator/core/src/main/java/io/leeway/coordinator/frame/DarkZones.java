package io.leeway.coordinator.frame;

import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;

/**
 * The sender has stopped waiting for these zones' digests of a beat, so the receiver need not wait
 * either. It only makes widened answers come sooner, and is not evidence.
 */
public record DarkZones(long beatUs, BitSet zones) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.signed(beatUs).bits(zones);
  }

  static DarkZones read(WireReader in) {
    return new DarkZones(in.signed(), in.bits());
  }
}
