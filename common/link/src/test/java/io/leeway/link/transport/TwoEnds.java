package io.leeway.link.transport;

import io.leeway.link.Frame;
import io.leeway.link.PeerHello;
import io.leeway.link.transport.LinkEndpoint.Role;
import io.leeway.protocol.time.ManualClock;
import io.leeway.protocol.wire.MessageCodec;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Two endpoints, joined by a stream that only delays, and by datagrams that a test can drop. */
final class TwoEnds {
  static final MessageCodec<Frame> CODEC = Frame.relayCodec();

  private final ManualClock clock = new ManualClock();

  final End dialling = new End(Role.DIALLING);
  final End accepting = new End(Role.ACCEPTING);
  Predicate<Frame> dropsDatagram = frame -> false;
  LongSupplier datagramJitterUs = () -> 0;
  long streamDelayUs;
  long timersEarlyByUs;
  int datagramCopies = 1;

  private final TreeMap<Long, Queue<Runnable>> events = new TreeMap<>();
  private final long oneWayUs;

  /** Returns with the link open, and nothing counted yet. */
  TwoEnds(long roundTripUs) {
    oneWayUs = roundTripUs / 2;
    streamDelayUs = oneWayUs;
    dialling.endpoint.onConnected(roundTripUs);
    dialling.endpoint.send(new PeerHello("first"));
    run(oneWayUs);
    accepting.endpoint.accept(new LinkAccepted(1, new byte[LinkAccepted.KEY_BYTES]));
    run(oneWayUs);
    dialling.endpoint.send(new PeerHello("second"));
    run(roundTripUs);
    dialling.forget();
    accepting.forget();
  }

  void run(long forUs) {
    long untilUs = clock.monotonicUs + forUs;
    while (!events.isEmpty() && events.firstKey() <= untilUs) {
      clock.passUntil(events.firstKey());
      events.pollFirstEntry().getValue().forEach(Runnable::run);
    }
    clock.passUntil(untilUs);
  }

  private void at(long atUs, Runnable event) {
    events.computeIfAbsent(Math.max(atUs, clock.monotonicUs), key -> new ArrayDeque<>()).add(event);
  }

  final class End implements LinkSockets {
    final List<Frame> delivered = new ArrayList<>();
    final List<Frame> sentOnStream = new ArrayList<>();
    final List<Frame> sentInDatagrams = new ArrayList<>();
    final LinkEndpoint endpoint;
    int reportsCounted;

    End(Role role) {
      endpoint = new LinkEndpoint(role, new FrameEncoder(CODEC), clock, this);
    }

    void forget() {
      delivered.clear();
      sentOnStream.clear();
      sentInDatagrams.clear();
    }

    @Override
    public void writeToStream(Frame frame, byte[] bytes) {
      sentOnStream.add(frame);
      at(
          clock.monotonicUs + streamDelayUs,
          () -> other().endpoint.onStream(ByteBuffer.wrap(bytes)));
    }

    @Override
    public void sendDatagram(long packetNumber, Frame frame, byte[] bytes) {
      sentInDatagrams.add(frame);
      for (int copy = dropsDatagram.test(frame) ? 0 : datagramCopies; copy > 0; copy--) {
        at(
            clock.monotonicUs + oneWayUs + datagramJitterUs.getAsLong(),
            () -> other().endpoint.onDatagram(packetNumber, ByteBuffer.wrap(bytes)));
      }
    }

    @Override
    public Frame decode(ByteBuffer bytes) {
      return CODEC.decode(bytes);
    }

    @Override
    public void onStreamArrival(Frame frame, int bytes) {
      reportsCounted += frame.reports();
    }

    @Override
    public void onDatagramArrival(Frame frame, int bytes) {
      reportsCounted += frame.reports();
    }

    @Override
    public void deliver(Frame frame) {
      delivered.add(frame);
    }

    @Override
    public void openDatagrams(LinkAccepted accepted) {}

    @Override
    public void setTimer(long dueUs) {
      at(dueUs - timersEarlyByUs, () -> endpoint.onTimer(dueUs));
      timersEarlyByUs = 0;
    }

    private End other() {
      return this == dialling ? accepting : dialling;
    }
  }
}
