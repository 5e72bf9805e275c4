package io.leeway.network;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.protocol.time.Clock;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Reads a socket whose datagrams come in bursts, as a zone's reports do.
 *
 * <p>A lone datagram is handled at once. In a burst the socket is read by a timer instead, since
 * waking for a datagram costs more than handling it. A datagram is timed by the kernel where that
 * is possible. Elsewhere all that are waiting are timed before any is handled, so that fewer seem
 * late.
 */
final class DatagramInbox {
  /** In a burst, this long passes between two reads of the socket. */
  private static final long REST_US = 4_000;

  /** After this much work the loop reads its sockets again. */
  private static final long TURN_US = 1_000;

  /** Beyond this, datagrams are left in the socket. */
  private static final int MAX_WAITING = 512;

  /** A datagram, and the monotonic time by which it had arrived. */
  record Arrival(InetSocketAddress from, ByteBuffer bytes, long atUs) {}

  private final UdpSocket socket;
  private final MachineRunner runner;
  private final Consumer<Arrival> receiver;
  private final Queue<Arrival> waiting = new ArrayDeque<>();
  private final LongSupplier stamps;
  private final ArrivalTimes times = new ArrivalTimes(Clock.SYSTEM, KernelStamps::countSteps);
  private long lastTurnAtUs = Long.MIN_VALUE / 2;
  private boolean isWatched = true;

  DatagramInbox(UdpSocket socket, MachineRunner runner, Consumer<Arrival> receiver) {
    this.socket = socket;
    this.stamps = socket.kernelStamps();
    this.runner = runner;
    this.receiver = receiver;
  }

  /** Begins to deliver datagrams. Call it on the loop. */
  void start() {
    socket.start(this::keep, this::takeTurn);
  }

  /** Delivers all that has arrived, or in a flood as much as the socket holds. */
  void drain() {
    for (int left = UdpSocket.DATAGRAMS_HELD; left > 0 && read() > 0; ) {
      left -= handleSome();
    }
  }

  private void takeTurn() {
    long nowUs = Clock.SYSTEM.monotonicUs();
    int count = read();
    boolean isBurst = count > 1 || (count == 1 && nowUs - lastTurnAtUs < REST_US / 2);
    lastTurnAtUs = nowUs;
    handleSome();
    boolean awaitsNext = waiting.isEmpty() && !(isBurst && socket.hasLargeBuffer());
    if (awaitsNext != isWatched) {
      isWatched = awaitsNext;
      socket.setWatched(isWatched);
    }
    if (!awaitsNext) {
      long restUs = waiting.isEmpty() ? REST_US : 0;
      runner.loop().schedule(() -> runner.deliver(this::takeTurn), restUs, MICROSECONDS);
    }
  }

  /** Returns how many are now waiting. */
  private int read() {
    long nowUs = Clock.SYSTEM.monotonicUs();
    if (socket.read(MAX_WAITING - waiting.size())) {
      times.onEmptied(nowUs);
    }
    if (!times.confirm()) {
      long readByUs = Clock.SYSTEM.monotonicUs();
      for (int left = waiting.size(); left > 0; left--) {
        Arrival doubted = waiting.remove();
        waiting.add(new Arrival(doubted.from(), doubted.bytes(), readByUs));
      }
    }
    return waiting.size();
  }

  private void keep(InetSocketAddress from, ByteBuffer reused) {
    byte[] copy = new byte[reused.remaining()];
    reused.get(copy);
    waiting.add(new Arrival(from, ByteBuffer.wrap(copy), times.arrivalUs(stamps.getAsLong())));
  }

  /** Returns how many it handled. */
  private int handleSome() {
    long endsAtUs = Clock.SYSTEM.monotonicUs() + TURN_US;
    int handled = 0;
    while (!waiting.isEmpty() && (handled == 0 || Clock.SYSTEM.monotonicUs() < endsAtUs)) {
      receiver.accept(waiting.remove());
      handled++;
    }
    return handled;
  }
}
