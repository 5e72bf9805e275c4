package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * Tells an agent to send no {@link Move} but alarms until it has reported the next beat, because
 * its zone is sending too many. It is not acknowledged.
 */
public record MovePause(String source) implements Datagram {
  @Override
  public void write(WireWriter out) {
    out.text(source);
  }

  static MovePause read(WireReader in) {
    return new MovePause(in.text());
  }
}
