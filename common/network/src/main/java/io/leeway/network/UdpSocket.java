package io.leeway.network;

import io.leeway.protocol.datagram.Datagram;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoOps;
import io.netty.channel.nio.NioSelectableChannelIoHandle;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A UDP socket on a machine's loop. It is a plain JDK channel on the loop's selector, because a
 * Netty channel cannot be read on demand: see {@link #read}.
 */
final class UdpSocket {
  private static final Logger LOG = LoggerFactory.getLogger(UdpSocket.class);
  private static final AtomicBoolean WARNED_OF_SMALL_BUFFER = new AtomicBoolean();

  /** A beat's datagrams come within 50 ms, and must fit while the loop is busy. */
  private static final int BUFFER_BYTES = 4 << 20;

  /** About what the socket's buffer holds. Without a limit, a flood would starve the timers. */
  static final int DATAGRAMS_HELD = 10_000;

  private final DatagramChannel channel;
  private final MachineRunner runner;
  private final ByteBuffer received = ByteBuffer.allocateDirect(2 * Datagram.MAX_BYTES);
  private BiConsumer<InetSocketAddress, ByteBuffer> receiver = (from, bytes) -> {};
  private final boolean hasLargeBuffer;
  private @Nullable IoRegistration registration;

  /** Binds the port. Datagrams wait in the socket until {@link #start}. */
  UdpSocket(InetSocketAddress address, MachineRunner runner) throws IOException {
    this.runner = runner;
    channel = DatagramChannel.open();
    try {
      channel.setOption(StandardSocketOptions.SO_RCVBUF, BUFFER_BYTES);
      channel.setOption(StandardSocketOptions.SO_SNDBUF, BUFFER_BYTES);
      channel.bind(address).configureBlocking(false);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
    int grantedBytes = channel.getOption(StandardSocketOptions.SO_RCVBUF);
    hasLargeBuffer = grantedBytes >= BUFFER_BYTES;
    maybeWarnOfSmallBuffer(grantedBytes);
  }

  boolean hasLargeBuffer() {
    return hasLargeBuffer;
  }

  LongSupplier kernelStamps() {
    return KernelStamps.of(channel);
  }

  int port() {
    return channel.socket().getLocalPort();
  }

  /** Begins to deliver datagrams, each in a buffer that is then reused. Call it on the loop. */
  void start(BiConsumer<InetSocketAddress, ByteBuffer> started) {
    start(started, () -> read(DATAGRAMS_HELD));
  }

  /** Begins to tell when datagrams are waiting, and leaves the reading to the caller. */
  void start(BiConsumer<InetSocketAddress, ByteBuffer> started, Runnable onReadable) {
    receiver = started;
    NioSelectableChannelIoHandle<DatagramChannel> handle =
        new NioSelectableChannelIoHandle<>(channel) {
          @Override
          protected void handle(DatagramChannel readable, SelectionKey key) {
            runner.deliver(onReadable);
          }
        };
    registration = runner.loop().register(handle).syncUninterruptibly().getNow();
    setWatched(true);
  }

  /** Opens a selector on which another thread can wait for datagrams. */
  Selector openSelector() throws IOException {
    Selector selector = Selector.open();
    channel.register(selector, SelectionKey.OP_READ);
    return selector;
  }

  /** Sets whether a datagram that arrives wakes the loop. */
  void setWatched(boolean isWatched) {
    if (registration != null && channel.isOpen()) {
      registration.submit(isWatched ? NioIoOps.READ : NioIoOps.NONE);
    }
  }

  /**
   * Delivers up to so many of the datagrams that have arrived, and returns whether those were all.
   */
  boolean read(int most) {
    try {
      for (int left = most; left > 0 && channel.isOpen(); left--) {
        if (!(channel.receive(received.clear()) instanceof InetSocketAddress from)) {
          return true;
        }
        receiver.accept(from, received.flip());
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException("the socket on UDP port " + port() + " has failed", e);
    }
  }

  /** Never blocks, and drops what it cannot send. */
  void send(InetSocketAddress to, ByteBuffer datagram) {
    try {
      channel.send(datagram, to);
    } catch (IOException e) {
      LOG.debug("A datagram to {} was not sent: {}", to, e.getMessage());
    }
  }

  void close() {
    try {
      channel.close();
    } catch (IOException e) {
      LOG.debug("A UDP socket did not close: {}", e.getMessage());
    }
  }

  private static void maybeWarnOfSmallBuffer(int grantedBytes) {
    if (grantedBytes < BUFFER_BYTES && !WARNED_OF_SMALL_BUFFER.getAndSet(true)) {
      LOG.info(
          "The UDP receive buffer is only {} KiB, so in a large fleet datagrams may have to be"
              + " sent again. On Linux: sysctl -w net.core.rmem_max={}",
          grantedBytes >> 10,
          BUFFER_BYTES);
    }
  }
}
