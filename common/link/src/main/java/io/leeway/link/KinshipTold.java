package io.leeway.link;

import io.leeway.protocol.datagram.KinshipReply;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** The reply to a {@link KinshipAsked}. */
public record KinshipTold(KinshipReply reply) implements Frame {

  @Override
  public void write(WireWriter out) {
    reply.write(out);
  }

  static KinshipTold read(WireReader in) {
    return new KinshipTold(KinshipReply.read(in));
  }
}
