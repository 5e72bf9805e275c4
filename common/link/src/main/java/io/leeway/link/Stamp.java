package io.leeway.link;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * A relay gives a reading of its monotonic clock, whose arrival at the zone's owner proves how late
 * any earlier reading can have been. It waits for no other frame, so it may be lost, repeated or
 * out of order.
 */
public record Stamp(long sentAtUs) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.signed(sentAtUs);
  }

  static Stamp read(WireReader in) {
    return new Stamp(in.signed());
  }
}
