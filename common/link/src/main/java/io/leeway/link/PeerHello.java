package io.leeway.link;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** A coordinator's first frame to another. Each speaks only on the links that it dialled. */
public record PeerHello(String coordinator) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.text(coordinator);
  }

  static PeerHello read(WireReader in) {
    return new PeerHello(in.text());
  }
}
