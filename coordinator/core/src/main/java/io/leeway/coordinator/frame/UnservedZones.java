package io.leeway.coordinator.frame;

import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;

/**
 * The sender owns these zones, and has no session with a relay of theirs as an instant begins. So
 * no query waits for their lists of undescribed runs, and their last ones stay in force.
 */
public record UnservedZones(long instantUs, BitSet zones) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.signed(instantUs).bits(zones);
  }

  static UnservedZones read(WireReader in) {
    return new UnservedZones(in.signed(), in.bits());
  }
}
