package io.leeway.link;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** Tells a relay to connect to another coordinator. */
public record Redirect(String address) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.text(address);
  }

  static Redirect read(WireReader in) {
    return new Redirect(in.text());
  }
}
