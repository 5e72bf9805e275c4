package io.leeway.link.transport;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * An encoded frame with its position in the link. A frame that is on the stream without this
 * wrapper has the number after the highest that the stream has carried.
 *
 * @param reports of the frame inside, so that a duplicate is counted without being decoded
 */
@SuppressWarnings("ArrayRecordComponent")
record NumberedFrame(long number, int reports, byte[] bytes) implements TransportFrame {
  NumberedFrame {
    WireReader.require(reports <= bytes.length, "a frame claims too many reports");
  }

  @Override
  public void write(WireWriter out) {
    out.unsigned(number).unsigned(reports).bytes(bytes);
  }

  static NumberedFrame read(WireReader in) {
    return new NumberedFrame(in.unsigned(), in.index(), in.bytes());
  }
}
