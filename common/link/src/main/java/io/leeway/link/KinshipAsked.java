package io.leeway.link;

import io.leeway.protocol.datagram.KinshipRequest;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** A relay passes an agent's request on to its zone's owner. */
public record KinshipAsked(KinshipRequest request) implements Frame {

  @Override
  public void write(WireWriter out) {
    request.write(out);
  }

  static KinshipAsked read(WireReader in) {
    return new KinshipAsked(KinshipRequest.read(in));
  }
}
