package io.leeway.link.transport;

import io.leeway.link.EncodedFrame;
import io.leeway.link.Frame;
import io.leeway.link.Stamp;
import io.leeway.link.transport.DatagramPath.Route;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import java.nio.ByteBuffer;

/**
 * One end of a link. It delivers frames once each and in order, whichever way they arrive.
 *
 * <p>On a stream, one lost packet delays everything behind it by a retransmission timeout, and a
 * large frame takes several round trips of slow start. So on a long path each frame is sent in
 * datagrams, with as much parity as the measured loss calls for.
 *
 * <ul>
 *   <li>The accepting end acknowledges frames that come in datagrams. The dialling end uses the
 *       stream only for frames that are not acknowledged in time.
 *   <li>The dialling end acknowledges nothing, because that would add to the messages that
 *       coordinators receive. So the accepting end writes every frame to the stream as well.
 *   <li>Inside one site, or where datagrams are blocked, only the stream is used.
 * </ul>
 *
 * <p>Methods that take input throw {@link MalformedMessageException} if the link must end.
 */
public final class LinkEndpoint {
  /** Which end of the connection this is. */
  public enum Role {
    DIALLING,
    ACCEPTING
  }

  private final Role role;
  private final FrameEncoder encoder;
  private final Clock clock;
  private final LinkSockets sockets;
  private final DatagramPath path = new DatagramPath();
  private final FrameReceiver receiver = new FrameReceiver();
  private final FrameSender sender;
  private long connectUs;
  private boolean accepted;
  private boolean hasDatagrams;
  private long packetsSent;
  private long stampRepeatedByUs = Long.MIN_VALUE;
  private long highestAcknowledged = -1;
  private long timerDueUs = Long.MAX_VALUE;

  public LinkEndpoint(Role role, FrameEncoder encoder, Clock clock, LinkSockets sockets) {
    this.role = role;
    this.encoder = encoder;
    this.clock = clock;
    this.sockets = sockets;
    this.sender = new FrameSender(path, new SenderOutput(), clock.monotonicUs());
  }

  /** At the dialling end: how long the TCP handshake took, which is the first round trip. */
  public void onConnected(long handshakeUs) {
    connectUs = handshakeUs;
  }

  /** At the accepting end: answers the first frame, once that has been authorized. */
  public void accept(LinkAccepted reply) {
    if (reply.offersDatagrams()) {
      sockets.openDatagrams(reply);
    }
    writeToStream(reply);
  }

  /** At the dialling end: returns whether that answer has come. */
  public boolean isAccepted() {
    return accepted;
  }

  public void send(Frame frame) {
    long nowUs = clock.monotonicUs();
    if (frame instanceof Stamp stamp) {
      sendStamp(stamp, nowUs);
    } else if (sender.send(EncodedFrame.plain(frame), encoder.encode(frame), nowUs)
        && role == Role.DIALLING) {
      path.expectAck(nowUs);
      maybeSetTimer();
    }
  }

  /** Call it before closing the stream, so that everything sent so far will arrive. */
  public void flush() {
    sender.moveUnacknowledgedToStream();
  }

  /** Returns the memory of the frames that have arrived in part or out of order. */
  public long heldBytes() {
    return receiver.memoryBytes();
  }

  /** Call it once the link has ended. */
  public void discardHeld() {
    receiver.discard();
  }

  /** The timer that was set for this time has fired. If it is early, it is set again. */
  public void onTimer(long dueUs) {
    if (dueUs == timerDueUs) {
      timerDueUs = Long.MAX_VALUE;
    }
    sender.resendOverdue(clock.monotonicUs());
    maybeSetTimer();
  }

  /** Takes one message from the stream. */
  public void onStream(ByteBuffer bytes) {
    Frame frame = sockets.decode(bytes.duplicate());
    sockets.onStreamArrival(frame, bytes.remaining());
    if (frame instanceof LinkAccepted reply) {
      onAccepted(reply);
    } else if (frame instanceof Stamp) {
      deliver(frame);
    } else if (frame instanceof NumberedFrame numbered) {
      receiver.onStream(numbered.number(), numbered.bytes());
    } else {
      onUnnumbered(frame, bytes);
    }
    deliverInOrder();
  }

  /** Takes the body of a datagram that has been authenticated. It may be a replay. */
  public void onDatagram(long packetNumber, ByteBuffer bytes) {
    if (!path.onPacket(packetNumber)) {
      return;
    }
    Frame frame = sockets.decode(bytes.duplicate());
    sockets.onDatagramArrival(frame, bytes.remaining());
    if (frame instanceof Shard shard) {
      onShard(shard);
    } else if (frame instanceof Stamp stamp && role == Role.ACCEPTING) {
      onStamp(stamp);
    } else if (frame instanceof Ack ack && role == Role.DIALLING) {
      sender.onAck(ack);
      path.onAck(ack, clock.monotonicUs());
    } else {
      throw new MalformedMessageException("a datagram holds a frame that belongs on the stream");
    }
    deliverInOrder();
  }

  /**
   * A stamp goes in a datagram, whose arrival even a busy receiver times. On a long path its first
   * repeat takes the stream, in case datagrams have just been blocked.
   */
  private void sendStamp(Stamp stamp, long nowUs) {
    boolean isRepeat = path.chooseRoute(nowUs) != Route.STREAM && nowUs < stampRepeatedByUs;
    if (hasDatagrams && !path.isSuspended() && !isRepeat) {
      stampRepeatedByUs = nowUs + 2 * ClockTimes.STAMP_REPEAT_US;
      sendDatagram(stamp);
    } else {
      stampRepeatedByUs = Long.MIN_VALUE;
      writeToStream(stamp);
    }
  }

  private void onAccepted(LinkAccepted reply) {
    WireReader.require(role == Role.DIALLING && !accepted, "an unexpected acceptance");
    accepted = true;
    if (reply.offersDatagrams()) {
      sockets.openDatagrams(reply);
      hasDatagrams = true;
      path.onOffered(connectUs);
    }
  }

  private void onUnnumbered(Frame frame, ByteBuffer bytes) {
    if (role == Role.ACCEPTING) {
      path.follow(Route.STREAM);
    }
    if (receiver.tryPassUnnumbered()) {
      deliver(frame);
    } else {
      byte[] copy = new byte[bytes.remaining()];
      bytes.get(copy);
      receiver.onStream(receiver.nextOnStream(), copy);
    }
  }

  /** Acknowledges before delivering, since the state machine may take a while. */
  private void onShard(Shard shard) {
    boolean wasComplete = receiver.has(shard.frame());
    receiver.onShard(shard);
    if (role == Role.DIALLING) {
      return;
    }
    path.follow(Route.BOTH);
    // A frame that came first on the stream is acknowledged too, to show that datagrams arrive.
    boolean isNews = !wasComplete || shard.frame() > highestAcknowledged;
    if (isNews && receiver.has(shard.frame())) {
      highestAcknowledged = Math.max(highestAcknowledged, shard.frame());
      sendDatagram(new Ack(shard.frame(), receiver.delivered(), shard.sentAtUs(), path.inbound()));
    }
  }

  /** With only its digests acknowledged, a quiet relay would often take its path to be blocked. */
  private void onStamp(Stamp stamp) {
    if (path.chooseRoute(clock.monotonicUs()) != Route.STREAM && highestAcknowledged >= 0) {
      sendDatagram(
          new Ack(highestAcknowledged, receiver.delivered(), stamp.sentAtUs(), path.inbound()));
    }
    deliver(stamp);
  }

  private void deliverInOrder() {
    for (byte[] next = receiver.takeNext(); next != null; next = receiver.takeNext()) {
      deliver(sockets.decode(ByteBuffer.wrap(next)));
    }
  }

  private void deliver(Frame frame) {
    WireReader.require(!(frame instanceof TransportFrame), "a transport frame is out of place");
    sockets.deliver(frame);
  }

  private void maybeSetTimer() {
    long dueUs = sender.nextDueUs();
    if (dueUs < timerDueUs) {
      timerDueUs = dueUs;
      sockets.setTimer(dueUs);
    }
  }

  private void writeToStream(Frame frame) {
    sockets.writeToStream(frame, encoder.codec().encode(frame));
  }

  private void sendDatagram(Frame frame) {
    sockets.sendDatagram(++packetsSent, frame, encoder.codec().encode(frame));
  }

  private final class SenderOutput implements FrameSender.Output {
    @Override
    public void writeUnnumbered(Frame frame, byte[] bytes) {
      sockets.writeToStream(frame, bytes);
    }

    @Override
    public void writeNumbered(NumberedFrame frame) {
      writeToStream(frame);
    }

    @Override
    public void sendShard(Shard shard) {
      sendDatagram(shard);
    }
  }
}
