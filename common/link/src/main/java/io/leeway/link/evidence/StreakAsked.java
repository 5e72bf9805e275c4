package io.leeway.link.evidence;

import io.leeway.link.Frame;
import io.leeway.protocol.datagram.StreakRequest;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** A request for one agent, on its way through the zone's owner to the relay. */
public record StreakAsked(StreakRequest request) implements Frame {
  @Override
  public void write(WireWriter out) {
    request.write(out);
  }

  public static StreakAsked read(WireReader in) {
    return new StreakAsked(StreakRequest.read(in));
  }
}
