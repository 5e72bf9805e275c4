package io.leeway.link.transport;

import io.leeway.link.EncodedFrame;
import io.leeway.link.Frame;
import io.leeway.protocol.wire.MessageCodec;
import org.jspecify.annotations.Nullable;

/**
 * Encodes frames for all of a machine's links. A frame sent on several in a row is encoded once.
 */
public final class FrameEncoder {
  private final MessageCodec<Frame> codec;
  private @Nullable Frame lastFrame;
  private byte[] lastBytes = new byte[0];

  public FrameEncoder(MessageCodec<Frame> codec) {
    this.codec = codec;
  }

  public MessageCodec<Frame> codec() {
    return codec;
  }

  byte[] encode(Frame frame) {
    if (frame != lastFrame) {
      lastBytes = codec.encode(EncodedFrame.plain(frame), frame);
      lastFrame = frame;
    }
    return lastBytes;
  }
}
