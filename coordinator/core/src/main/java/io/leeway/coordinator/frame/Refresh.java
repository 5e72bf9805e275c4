package io.leeway.coordinator.frame;

import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** Asks for this query to be answered at an instant between beats, for a client or as a retry. */
public record Refresh(long instantUs, String query) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.signed(instantUs).text(query);
  }

  static Refresh read(WireReader in) {
    return new Refresh(in.signed(), in.text());
  }
}
