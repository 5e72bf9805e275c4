package io.leeway.link;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** A relay that has no digest to send shows that it is alive, and asks the time. */
public record RelayHeartbeat(long sentAtUs) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.signed(sentAtUs);
  }

  static RelayHeartbeat read(WireReader in) {
    return new RelayHeartbeat(in.signed());
  }
}
