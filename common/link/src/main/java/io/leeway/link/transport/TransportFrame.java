package io.leeway.link.transport;

import io.leeway.link.Frame;
import io.leeway.protocol.wire.MessageCodec;

/** A frame of the transport itself. State machines never see one. */
public sealed interface TransportFrame extends Frame
    permits LinkAccepted, NumberedFrame, Shard, Ack {
  static MessageCodec<Frame> addTo(MessageCodec<Frame> codec) {
    return codec
        .with(64, LinkAccepted.class, LinkAccepted::read)
        .with(65, NumberedFrame.class, NumberedFrame::read)
        .with(66, Shard.class, Shard::read)
        .with(67, Ack.class, Ack::read);
  }
}
