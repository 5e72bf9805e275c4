package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.MessageCodec;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Encodes each datagram in the newest version that its receiver is known to read. That is learned
 * from the receiver's last datagram. Until there is one, the oldest supported version is used.
 */
public final class DatagramCodec {
  /** Twice the largest zone. Forgetting a peer only means using the oldest version once more. */
  private static final int MAX_PEERS = 40_000;

  private final MessageCodec<Datagram> codec;

  /** Holds only the peers that share more than the oldest version. */
  private final Map<InetSocketAddress, Integer> sharedVersions = new HashMap<>();

  public DatagramCodec(MessageCodec<Datagram> codec) {
    this.codec = codec;
  }

  /** Empty if the receiver's version has no such message. */
  public Optional<byte[]> encode(InetSocketAddress to, Datagram datagram) {
    if (datagram instanceof Hello) {
      // An agent says hello when its relay stops answering. The relay may have been downgraded.
      sharedVersions.remove(to);
    }
    int version = sharedVersions.getOrDefault(to, codec.versions().oldest());
    return datagram.minVersion() > version
        ? Optional.empty()
        : Optional.of(codec.encode(datagram, version));
  }

  public Datagram decode(InetSocketAddress from, ByteBuffer bytes) {
    MessageCodec.Received<Datagram> received = codec.receive(bytes);
    int version = codec.versions().sharedWith(received.sendersNewest());
    if (version == codec.versions().oldest()) {
      sharedVersions.remove(from);
    } else {
      if (sharedVersions.size() == MAX_PEERS) {
        sharedVersions.clear();
      }
      sharedVersions.put(from, version);
    }
    return received.message();
  }
}
