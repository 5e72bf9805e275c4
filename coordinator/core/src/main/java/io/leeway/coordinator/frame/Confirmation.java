package io.leeway.coordinator.frame;

import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * The sender has confirmed the catalog after a beat. So every change that was acknowledged before
 * that beat is in any copy that has reached this revision.
 */
public record Confirmation(long beatUs, long revision) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.signed(beatUs).unsigned(revision);
  }

  static Confirmation read(WireReader in) {
    return new Confirmation(in.signed(), in.unsigned());
  }
}
