package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * "This relay only stands by." An agent that reports to it says hello to the others. Any other
 * agent sends the message back, which shows the relay that it could take over.
 */
public record StandbyReply(String source) implements Datagram {
  @Override
  public void write(WireWriter out) {
    out.text(source);
  }

  static StandbyReply read(WireReader in) {
    return new StandbyReply(in.text());
  }
}
