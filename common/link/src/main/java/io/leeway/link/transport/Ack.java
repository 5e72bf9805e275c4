package io.leeway.link.transport;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * The accepting end has the whole of a frame. Sent in a datagram.
 *
 * @param delivered it has also delivered every frame with a number below this
 * @param echoUs from the shard that caused this acknowledgement
 * @param packets what it has received of the dialling end's datagrams
 */
record Ack(long frame, long delivered, long echoUs, PacketCounts packets)
    implements TransportFrame {
  @Override
  public void write(WireWriter out) {
    out.unsigned(frame).unsigned(delivered).signed(echoUs);
    out.unsigned(packets.sent()).unsigned(packets.lost());
  }

  static Ack read(WireReader in) {
    return new Ack(
        in.unsigned(), in.unsigned(), in.signed(), new PacketCounts(in.unsigned(), in.unsigned()));
  }
}
