package io.leeway.network;

import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Alarm;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.seal.PacketCodec;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.MalformedMessageException;
import io.netty.channel.nio.NioIoOps;
import io.netty.channel.nio.NioSelectableChannelIoHandle;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A relay's UDP socket, and the one place where its datagrams are sealed and opened.
 *
 * <p>It is a plain JDK channel on the loop's selector, because a Netty channel cannot be read on
 * demand: see {@link #drain}.
 */
public final class UdpPort implements DatagramPort {
  private static final Logger LOG = LoggerFactory.getLogger(UdpPort.class);
  private static final AtomicBoolean WARNED_OF_SMALL_BUFFER = new AtomicBoolean();

  /** A whole zone reports within 50 ms, and must fit while the loop is busy with another. */
  private static final int SOCKET_BUFFER_BYTES = 4 << 20;

  /** About what the socket's buffer holds. Without a limit, a flood would starve the timers. */
  private static final int DATAGRAMS_PER_DRAIN = 10_000;

  /** Enough for a full zone and as many again that are asking to join. */
  private static final int MAX_SOURCES = 2 * Zone.MAX_SOURCES;

  private final PacketCodec codec;
  private final DatagramChannel channel;
  private final InetSocketAddress address;
  private final MachineRunner runner;
  private final TrafficCounter traffic;
  private final MalformedInput malformedInput;
  private final ByteBuffer received = ByteBuffer.allocateDirect(2 * Datagram.MAX_BYTES);
  private BiConsumer<InetSocketAddress, Datagram> receiver = (from, datagram) -> {};

  /**
   * Binds the port. Datagrams wait in the socket until {@link #start}.
   *
   * @param zoneKeys null to seal nothing
   */
  public UdpPort(
      InetSocketAddress listen,
      @Nullable Supplier<KeyRing> zoneKeys,
      EventLoops loops,
      MachineRunner runner,
      TrafficCounter traffic)
      throws IOException {
    this.runner = runner;
    this.traffic = traffic;
    codec =
        zoneKeys == null
            ? PacketCodec.plain(this::transmit)
            : PacketCodec.atRelay(zoneKeys, MAX_SOURCES, Clock.SYSTEM, this::transmit);
    malformedInput = loops.malformedInput();
    channel = DatagramChannel.open();
    try {
      channel.setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_BYTES);
      channel.setOption(StandardSocketOptions.SO_SNDBUF, SOCKET_BUFFER_BYTES);
      channel.bind(listen).configureBlocking(false);
    } catch (IOException e) {
      channel.close();
      throw Addresses.cannotListen("agents", listen, e);
    }
    address = new InetSocketAddress(listen.getAddress(), channel.socket().getLocalPort());
    maybeWarnOfSmallBuffer(channel.getOption(StandardSocketOptions.SO_RCVBUF));
  }

  public InetSocketAddress address() {
    return address;
  }

  /** Begins to deliver datagrams. Call it on the loop. */
  public void start(BiConsumer<InetSocketAddress, Datagram> started) {
    receiver = started;
    NioSelectableChannelIoHandle<DatagramChannel> handle =
        new NioSelectableChannelIoHandle<>(channel) {
          @Override
          protected void handle(DatagramChannel readable, SelectionKey key) {
            runner.deliver(UdpPort.this::drain);
          }
        };
    runner.loop().register(handle).syncUninterruptibly().getNow().submit(NioIoOps.READ);
  }

  /**
   * Delivers what has arrived. Call it just before a poll, so that a source whose report is waiting
   * in the socket is not counted as silent.
   */
  public void drain() {
    try {
      for (int left = DATAGRAMS_PER_DRAIN; left > 0; left--) {
        if (!(channel.receive(received.clear()) instanceof InetSocketAddress from)) {
          return;
        }
        receive(from, received.flip());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("the socket on " + address + " has failed", e);
    }
  }

  @Override
  public void send(InetSocketAddress to, Datagram datagram) {
    codec.send(to, datagram);
  }

  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      LOG.debug("The socket on {} did not close: {}", address, e.getMessage());
    }
  }

  private void transmit(InetSocketAddress to, byte[] packet) {
    traffic.sent(packet.length);
    try {
      channel.send(ByteBuffer.wrap(packet), to);
    } catch (IOException e) {
      LOG.debug("A datagram to {} was not sent: {}", to, e.getMessage());
    }
  }

  private void receive(InetSocketAddress from, ByteBuffer bytes) {
    try {
      Datagram datagram = codec.receive(from, bytes);
      boolean carriesValue = datagram instanceof Report || datagram instanceof Alarm;
      traffic.received(bytes.limit(), carriesValue ? 1 : 0);
      if (datagram != null) {
        receiver.accept(from, datagram);
      }
    } catch (MalformedMessageException e) {
      malformedInput.note(from, e);
    }
  }

  private static void maybeWarnOfSmallBuffer(int grantedBytes) {
    if (grantedBytes < SOCKET_BUFFER_BYTES && !WARNED_OF_SMALL_BUFFER.getAndSet(true)) {
      LOG.info(
          "The UDP receive buffer is only {} KiB, so a zone of many hundred sources may have to"
              + " repeat reports. On Linux: sysctl -w net.core.rmem_max={}",
          grantedBytes >> 10,
          SOCKET_BUFFER_BYTES);
    }
  }
}
