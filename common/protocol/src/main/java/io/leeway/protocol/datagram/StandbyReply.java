package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** "You are reporting to a relay that only stands by: say hello to the others." */
public record StandbyReply(String source) implements Datagram {
  @Override
  public void write(WireWriter out) {
    out.text(source);
  }

  static StandbyReply read(WireReader in) {
    return new StandbyReply(in.text());
  }
}
