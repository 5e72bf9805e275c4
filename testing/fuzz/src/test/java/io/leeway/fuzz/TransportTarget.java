package io.leeway.fuzz;

import io.leeway.link.Frame;
import io.leeway.link.PeerHello;
import io.leeway.link.transport.FrameEncoder;
import io.leeway.link.transport.LinkAccepted;
import io.leeway.link.transport.LinkEndpoint;
import io.leeway.link.transport.LinkEndpoint.Role;
import io.leeway.link.transport.LinkSockets;
import io.leeway.link.transport.TransportFrame;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Whatever a peer that holds the link's key sends, on the stream or in datagrams, an endpoint
 * throws nothing but "malformed" and can still send.
 */
final class TransportTarget implements Target {
  private static final MessageCodec<Frame> CODEC = Frame.relayCodec();
  private static final long ROUND_TRIP_US = 100_000;
  private static final LinkAccepted OFFER = new LinkAccepted(1, new byte[LinkAccepted.KEY_BYTES]);
  private static final long ON_STREAM = 0;

  private record Message(long packetNumber, ByteBuffer bytes) {
    void write(WireWriter out) {
      out.signed(packetNumber).bytes(bytes.array());
    }

    static Message read(WireReader in) {
      return new Message(in.signed(), ByteBuffer.wrap(in.bytes()));
    }
  }

  @Override
  public void accept(byte[] input) {
    for (Role role : Role.values()) {
      try {
        End end = new End(role);
        WireReader.decode(ByteBuffer.wrap(input), in -> in.list(Message::read))
            .forEach(end::receive);
      } catch (MalformedMessageException refused) {
        // The link ends.
      }
    }
  }

  /** What each end sends when every frame loses its first shard. */
  @Override
  public List<byte[]> seeds() {
    End dialling = new End(Role.DIALLING);
    End accepting = new End(Role.ACCEPTING);
    accepting.endpoint.accept(OFFER);
    dialling.receive(accepting.sent.get(0));
    for (int length : List.of(1, 1_500)) {
      int before = dialling.sent.size();
      dialling.endpoint.send(new PeerHello("x".repeat(length)));
      dialling.sent.remove(before);
    }
    dialling.sent.forEach(accepting::receive);
    return List.of(dialling.script(), accepting.script());
  }

  private static final class End implements LinkSockets, Clock {
    final List<Message> sent = new ArrayList<>();
    final LinkEndpoint endpoint;
    private long nowUs;
    private boolean datagramsOpen;

    End(Role role) {
      endpoint = new LinkEndpoint(role, new FrameEncoder(CODEC), this, this);
      endpoint.onConnected(ROUND_TRIP_US);
      datagramsOpen = role == Role.ACCEPTING;
    }

    void receive(Message message) {
      nowUs += ROUND_TRIP_US;
      if (message.packetNumber() == ON_STREAM) {
        endpoint.onStream(message.bytes().duplicate());
      } else if (datagramsOpen) {
        endpoint.onDatagram(message.packetNumber(), message.bytes().duplicate());
      }
      endpoint.send(new PeerHello("reply"));
      endpoint.onTimer(0);
    }

    byte[] script() {
      return new WireWriter().list(sent, Message::write).toBytes();
    }

    @Override
    public void writeToStream(Frame frame, byte[] bytes) {
      sendDatagram(ON_STREAM, frame, bytes);
    }

    @Override
    public void sendDatagram(long packetNumber, Frame frame, byte[] bytes) {
      if (packetNumber != ON_STREAM && !datagramsOpen) {
        throw new AssertionError("a datagram was sent with no key");
      }
      sent.add(new Message(packetNumber, ByteBuffer.wrap(bytes)));
    }

    @Override
    public Frame decode(ByteBuffer bytes) {
      return CODEC.decode(bytes);
    }

    @Override
    public void deliver(Frame frame) {
      if (frame instanceof TransportFrame) {
        throw new AssertionError("a state machine was given " + frame);
      }
    }

    @Override
    public void openDatagrams(LinkAccepted accepted) {
      datagramsOpen = true;
    }

    @Override
    public void onStreamArrival(Frame frame, int bytes) {}

    @Override
    public void onDatagramArrival(Frame frame, int bytes) {}

    @Override
    public void setTimer(long dueUs) {}

    @Override
    public long monotonicUs() {
      return nowUs;
    }

    @Override
    public long wallUs() {
      return nowUs;
    }
  }
}
