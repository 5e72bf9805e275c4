package io.leeway.protocol.seal;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.MalformedMessageException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Turns datagrams into packets and back. It belongs to its socket's thread. */
public interface PacketCodec extends DatagramPort {
  /** Where packets go. Never blocks, and drops what it cannot send. */
  interface Socket {
    void send(InetSocketAddress to, byte[] packet);
  }

  /** Takes the authentic hellos that were challenged. Any of them may be a replay. */
  interface Challenged {
    Challenged IGNORED = (hello, salt) -> {};

    void onHello(Hello hello, long salt);
  }

  /**
   * Opens the packet that lies between 0 and the buffer's limit.
   *
   * @return null if it was authentic, but served only to agree on a session
   * @throws MalformedMessageException if it is garbage, forged or replayed. Nothing was sent
   */
  @Nullable Datagram receive(InetSocketAddress from, ByteBuffer packet);

  static PacketCodec atSource(String id, Supplier<KeyRing> sourceKeys, Clock clock, Socket socket) {
    return new AuthenticatedChannel(
        Side.SOURCE,
        id,
        salt -> sourceKeys.get(),
        () -> sourceKeys.get().salt(),
        clock,
        socket,
        Challenged.IGNORED);
  }

  /**
   * Opens the packets of every key of a source, whatever its salt.
   *
   * @param enrolledSalts by id, the salts of the keys to seal with until a source has been heard
   */
  static PacketCodec atRelay(
      Supplier<KeyRing> zoneKeys,
      ToLongFunction<String> enrolledSalts,
      int maxSources,
      Clock clock,
      Socket socket,
      Challenged challenged) {
    return new ZonePacketCodec(zoneKeys, enrolledSalts, maxSources, clock, socket, challenged);
  }

  /** No authentication: accepts datagrams from anyone. */
  static PacketCodec plain(Socket socket) {
    return new PacketCodec() {
      @Override
      public void send(InetSocketAddress to, Datagram datagram) {
        socket.send(to, Datagram.WIRE.encode(datagram));
      }

      @Override
      public Datagram receive(InetSocketAddress from, ByteBuffer packet) {
        require(!Packet.isSealed(packet), "it is sealed, and this end was given no key");
        return Datagram.WIRE.decode(packet);
      }
    };
  }

  /** The source that a packet names, unverified. For a socket that several sources share. */
  static String claimedSource(ByteBuffer packet) {
    return Packet.claimedSource(packet);
  }

  /** Returns the salt that a packet names. Once the packet has been opened, it is its key's. */
  static long claimedSalt(ByteBuffer packet) {
    return Packet.claimedSalt(packet);
  }
}
