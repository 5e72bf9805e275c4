package io.leeway.network;

import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.datagram.Fragment;
import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.join.JoinServer;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.seal.PacketCodec;
import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A relay's UDP socket, and the one place where its datagrams are sealed and opened. */
public final class UdpPort implements DatagramPort {

  /** Enough for a full zone and as many again that are asking to join. */
  private static final int MAX_SOURCES = 2 * Zone.MAX_SOURCES;

  /** Takes the datagrams that are authentic. */
  public interface Receiver {
    /** Takes a datagram, the salt of the key that sealed it, and when it left the socket. */
    void onDatagram(InetSocketAddress from, Datagram datagram, long salt, long arrivedAtUs);
  }

  private final @Nullable Supplier<KeyRing> zoneKeys;
  private final PacketCodec codec;
  private final UdpSocket socket;
  private final DatagramInbox inbox;
  private final InetSocketAddress address;
  private final TrafficCounter traffic;
  private final MalformedInput malformedInput;
  private @Nullable JoinServer joins;
  private Receiver receiver = (from, datagram, salt, arrivedAtUs) -> {};
  private PacketCodec.Challenged challenged = PacketCodec.Challenged.IGNORED;
  private ToLongFunction<String> enrolledSalts = source -> 0;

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
    this.zoneKeys = zoneKeys;
    this.traffic = traffic;
    codec =
        zoneKeys == null
            ? PacketCodec.plain(this::transmit)
            : PacketCodec.atRelay(
                zoneKeys,
                source -> enrolledSalts.applyAsLong(source),
                MAX_SOURCES,
                Clock.SYSTEM,
                this::transmit,
                (hello, salt) -> challenged.onHello(hello, salt));
    malformedInput = loops.malformedInput();
    try {
      socket = new UdpSocket(listen, runner);
    } catch (IOException e) {
      throw Addresses.cannotListen("agents", listen, e);
    }
    inbox = new DatagramInbox(socket, runner, this::receive);
    address = new InetSocketAddress(listen.getAddress(), socket.port());
  }

  public InetSocketAddress address() {
    return address;
  }

  /** Has the port also reply to agents that join, renew their keys or check their setup. */
  public void serveJoins(JoinServer.Zone zone) {
    joins = new JoinServer(zoneKeys, zone, Clock.SYSTEM, this::transmit);
  }

  /** Begins to deliver datagrams. Call it on the loop. */
  public void start(BiConsumer<InetSocketAddress, Datagram> started) {
    start(
        (from, datagram, salt, arrivedAtUs) -> started.accept(from, datagram),
        source -> 0,
        PacketCodec.Challenged.IGNORED);
  }

  /** Begins to deliver datagrams to a relay, which knows the salt of each enrolled source's key. */
  public void start(Receiver started, ToLongFunction<String> salts, PacketCodec.Challenged hellos) {
    challenged = hellos;
    receiver = started;
    enrolledSalts = salts;
    inbox.start();
  }

  /**
   * Delivers what has arrived. Call it just before a timed poll, so that a source whose report is
   * waiting in the socket is not counted as silent.
   */
  public void drain() {
    inbox.drain();
  }

  @Override
  public void send(InetSocketAddress to, Datagram datagram) {
    codec.send(to, datagram);
  }

  public void close() {
    socket.close();
  }

  private void transmit(InetSocketAddress to, byte[] packet) {
    traffic.sent(packet.length);
    socket.send(to, ByteBuffer.wrap(packet));
  }

  private void receive(DatagramInbox.Arrival arrival) {
    InetSocketAddress from = arrival.from();
    ByteBuffer bytes = arrival.bytes();
    try {
      if (joins != null && JoinServer.isRequest(bytes)) {
        traffic.received(bytes.limit(), 0);
        joins.receive(from, bytes);
        return;
      }
      Datagram datagram = codec.receive(from, bytes);
      boolean carriesValue =
          datagram instanceof Report || datagram instanceof Fragment || datagram instanceof Move;
      traffic.received(bytes.limit(), carriesValue ? 1 : 0);
      if (datagram != null) {
        receiver.onDatagram(from, datagram, PacketCodec.claimedSalt(bytes), arrival.atUs());
      }
    } catch (RuntimeException e) {
      malformedInput.note(from, e);
    }
  }
}
