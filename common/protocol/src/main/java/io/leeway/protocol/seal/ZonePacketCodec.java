package io.leeway.protocol.seal;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.time.Clock;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A relay's authenticated channels, one for each source of its zone. */
final class ZonePacketCodec implements PacketCodec {
  private final Supplier<KeyRing> zoneKeys;
  private final ToLongFunction<String> enrolledSalts;
  private final Clock clock;
  private final Socket socket;
  private final Challenged challenged;
  private final int maxSources;
  private final PacketCipher ofStrangers = new PacketCipher();

  /** A channel, and whether it has been used since it was last passed over for eviction. */
  private static final class Entry {
    final AuthenticatedChannel channel;
    boolean isUsed;

    Entry(AuthenticatedChannel channel) {
      this.channel = channel;
    }
  }

  /**
   * The next to be considered for eviction comes first. Evicting one only costs that source a
   * challenge. To reorder the map at every packet would keep the garbage collector busy.
   */
  private final Map<String, Entry> bySource = new LinkedHashMap<>();

  ZonePacketCodec(
      Supplier<KeyRing> zoneKeys,
      ToLongFunction<String> enrolledSalts,
      int maxSources,
      Clock clock,
      Socket socket,
      Challenged challenged) {
    this.challenged = challenged;
    this.clock = clock;
    this.zoneKeys = zoneKeys;
    this.enrolledSalts = enrolledSalts;
    this.maxSources = maxSources;
    this.socket = socket;
  }

  @Override
  public void send(InetSocketAddress to, Datagram datagram) {
    AuthenticatedChannel known = use(datagram.source());
    (known == null ? addChannel(datagram.source()) : known).send(to, datagram);
  }

  @Override
  public @Nullable Datagram receive(InetSocketAddress from, ByteBuffer bytes) {
    String source = Packet.claimedSource(bytes);
    AuthenticatedChannel known = use(source);
    if (known != null) {
      return known.receive(from, bytes);
    }
    // Checked before anything is kept, so that forgeries take up no room.
    Packet.open(
        bytes,
        Side.RELAY,
        zoneKeys.get().forSource(source, Packet.claimedSalt(bytes)),
        ofStrangers);
    return addChannel(source).receive(from, bytes);
  }

  int sourcesKnown() {
    return bySource.size();
  }

  private @Nullable AuthenticatedChannel use(String source) {
    Entry entry = bySource.get(source);
    if (entry == null) {
      return null;
    }
    entry.isUsed = true;
    return entry.channel;
  }

  private AuthenticatedChannel addChannel(String source) {
    while (bySource.size() == maxSources) {
      String first = bySource.keySet().iterator().next();
      Entry entry = bySource.remove(first);
      if (entry != null && entry.isUsed) {
        entry.isUsed = false;
        bySource.put(first, entry);
      }
    }
    AuthenticatedChannel channel =
        new AuthenticatedChannel(
            Side.RELAY,
            source,
            new SourceKeys(zoneKeys, source)::withSalt,
            () -> enrolledSalts.applyAsLong(source),
            clock,
            socket,
            challenged);
    bySource.put(source, new Entry(channel));
    return channel;
  }
}
