package io.leeway.bench.role;

import io.leeway.bench.fleet.Timeline;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Measures how far the clocks of recorders on different machines are apart. The clients' role tells
 * the time to whoever asks, and each shard of the fleet brackets its own offset by round trips.
 * Leeway's own clocks are left out of it, since they are on trial.
 */
final class ClockComparison {
  private static final int PACKET_BYTES = 2 * Long.BYTES;
  private static final int PATIENCE_MS = 1_000;
  private static final long ASK_EVERY_US = 500_000;

  /** Only the quickest round trip of each such period counts: the rest show queues, not clocks. */
  private static final long PERIOD_US = 10_000_000;

  /** A clock is ahead of the reference by at least and at most so much. */
  record Offset(long leastUs, long mostUs) {
    static final Offset NONE = new Offset(0, 0);

    long widthUs() {
      return mostUs - leastUs;
    }

    Offset hull(Offset other) {
      return new Offset(Math.min(leastUs, other.leastUs), Math.max(mostUs, other.mostUs));
    }
  }

  private ClockComparison() {}

  /** Answers until the socket is closed. */
  static void tellTime(DatagramSocket socket) {
    DatagramPacket packet = new DatagramPacket(new byte[PACKET_BYTES], PACKET_BYTES);
    while (!socket.isClosed()) {
      try {
        socket.receive(packet);
        ByteBuffer.wrap(packet.getData()).putLong(Long.BYTES, Timeline.nowUs());
        socket.send(packet);
      } catch (IOException closedOrLost) {
        // The loop's test tells which, and the asker will ask again.
      }
    }
  }

  /** Asks until the given time, and returns what held throughout, if there was ever a reply. */
  static Optional<Offset> measure(InetSocketAddress reference, long untilUs)
      throws InterruptedException {
    Map<Long, Offset> bestByPeriod = new HashMap<>();
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.setSoTimeout(PATIENCE_MS);
      for (long atUs = Timeline.nowUs(); atUs < untilUs; atUs = Timeline.nowUs()) {
        long period = Math.min(atUs, untilUs - PERIOD_US) / PERIOD_US;
        ask(socket, reference).ifPresent(o -> bestByPeriod.merge(period, o, ClockComparison::best));
        Timeline.sleepUntil(atUs + ASK_EVERY_US);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bestByPeriod.values().stream().reduce(Offset::hull);
  }

  private static Offset best(Offset one, Offset other) {
    return one.widthUs() <= other.widthUs() ? one : other;
  }

  private static Optional<Offset> ask(DatagramSocket socket, InetSocketAddress reference) {
    ByteBuffer times = ByteBuffer.allocate(PACKET_BYTES);
    DatagramPacket packet = new DatagramPacket(times.array(), PACKET_BYTES, reference);
    long askedUs = Timeline.nowUs();
    try {
      times.putLong(0, askedUs);
      socket.send(packet);
      do {
        socket.receive(packet);
      } while (times.getLong(0) != askedUs);
    } catch (IOException lostOrUnreachable) {
      return Optional.empty();
    }
    long toldUs = times.getLong(Long.BYTES);
    return Optional.of(new Offset(askedUs - toldUs, Timeline.nowUs() - toldUs));
  }
}
