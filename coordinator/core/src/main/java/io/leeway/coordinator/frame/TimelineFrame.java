package io.leeway.coordinator.frame;

import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * A request of one coordinator's timeline to another's, or the reply with the same id. The state
 * machine never sees one, and its thread only passes the bytes on.
 */
public record TimelineFrame(long id, byte[] body) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.unsigned(id).bytes(body);
  }

  static TimelineFrame read(WireReader in) {
    return new TimelineFrame(in.unsigned(), in.bytes());
  }
}
