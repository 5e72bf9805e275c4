package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** "You are reporting to a relay that only stands by: say hello to the others." */
public record StandingBy(String source) implements Datagram {
  @Override
  public void write(WireWriter out) {
    out.text(source);
  }

  static StandingBy read(WireReader in) {
    return new StandingBy(in.text());
  }
}
