package io.leeway.link.evidence;

import io.leeway.link.Frame;
import io.leeway.protocol.datagram.ReplayRequest;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** Requests for some agents of one zone, on their way through the zone's owner to the relay. */
public record ReplaysAsked(int zone, List<ReplayRequest> requests) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.unsigned(zone).list(requests, ReplayRequest::write);
  }

  public static ReplaysAsked read(WireReader in) {
    return new ReplaysAsked(in.index(), in.list(ReplayRequest::read));
  }
}
