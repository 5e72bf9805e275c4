package io.leeway.link.transport;

import io.leeway.link.Frame;
import java.nio.ByteBuffer;

/**
 * What a {@link LinkEndpoint} needs of its host. No method may block or call the endpoint back,
 * except as noted.
 */
public interface LinkSockets {
  /** Writes one message to the reliable stream. The frame is what the bytes encode. */
  void writeToStream(Frame frame, byte[] bytes);

  /** Sends one authenticated datagram, or drops it. Packets are numbered from 1. */
  void sendDatagram(long packetNumber, Frame frame, byte[] bytes);

  /** Decodes with whatever limits suit the sender. */
  Frame decode(ByteBuffer bytes);

  /** For counting traffic. The length is that of the encoded frame. */
  void onStreamArrival(Frame frame, int bytes);

  /** Likewise. It is not called for a replayed datagram. */
  void onDatagramArrival(Frame frame, int bytes);

  /** Hands the next frame to the state machine, which may send or close in response. */
  void deliver(Frame frame);

  /** Datagrams with this id and key may be sent and received from now on. */
  void openDatagrams(LinkAccepted accepted);

  /** Has {@link LinkEndpoint#onTimer} called with this time, when the monotonic clock shows it. */
  void setTimer(long dueUs);
}
