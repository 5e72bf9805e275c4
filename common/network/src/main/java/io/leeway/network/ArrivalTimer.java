package io.leeway.network;

import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.Selector;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a socket on a thread of its own, so that a datagram's arrival is timed while the loop is
 * busy. The loop reads the socket too, and so never waits for that thread to be scheduled.
 */
final class ArrivalTimer {
  private static final Logger LOG = LoggerFactory.getLogger(ArrivalTimer.class);

  /** Beyond this, datagrams are left in the socket. */
  private static final int MAX_WAITING = 4_096;

  private static final long REST_WHEN_FULL_NS = 1_000_000;

  /** A datagram, and the monotonic time at which it was read. */
  record Arrival(InetSocketAddress from, ByteBuffer bytes, long atUs) {}

  private final UdpSocket socket;
  private final MachineRunner runner;
  private final Consumer<Arrival> receiver;
  private final BlockingQueue<Arrival> waiting = new ArrayBlockingQueue<>(MAX_WAITING);
  private final AtomicBoolean isDrainQueued = new AtomicBoolean();
  private @Nullable Selector selector;

  ArrivalTimer(UdpSocket socket, MachineRunner runner, Consumer<Arrival> receiver) {
    this.socket = socket;
    this.runner = runner;
    this.receiver = receiver;
  }

  /** Begins to deliver datagrams. Call it on the loop. */
  void start() {
    socket.start(this::keep, this::drain);
    try {
      Selector opened = socket.openSelector();
      selector = opened;
      Thread thread = new Thread(() -> watch(opened), "arrival-timer");
      thread.setDaemon(true);
      thread.start();
    } catch (IOException e) {
      warn(e);
    }
  }

  /** Delivers what has arrived. Call it on the loop. */
  void drain() {
    isDrainQueued.set(false);
    read();
    for (int left = waiting.size(); left > 0; left--) {
      receiver.accept(waiting.remove());
    }
  }

  /** Ends the thread. The socket keeps its port until this has been called. */
  void close() {
    try {
      if (selector != null) {
        selector.close();
      }
    } catch (IOException e) {
      warn(e);
    }
  }

  private void watch(Selector opened) {
    try {
      while (opened.isOpen()) {
        opened.select(key -> read());
        if (!waiting.isEmpty() && !isDrainQueued.getAndSet(true)) {
          runner.execute(this::drain);
        }
        if (waiting.remainingCapacity() == 0) {
          LockSupport.parkNanos(REST_WHEN_FULL_NS);
        }
      }
    } catch (ClosedSelectorException e) {
      // The machine has stopped.
    } catch (IOException e) {
      warn(e);
    }
  }

  private synchronized void read() {
    socket.read(waiting.remainingCapacity());
  }

  private void keep(InetSocketAddress from, ByteBuffer reused) {
    byte[] copy = new byte[reused.remaining()];
    reused.get(copy);
    waiting.add(new Arrival(from, ByteBuffer.wrap(copy), Clock.SYSTEM.monotonicUs()));
  }

  private static void warn(IOException cause) {
    LOG.warn("Arrivals are no longer timed, so answers may be later: {}", cause.getMessage());
  }
}
