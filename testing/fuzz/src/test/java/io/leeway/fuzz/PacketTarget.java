package io.leeway.fuzz;

import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.seal.PacketCodec;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.MalformedMessageException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** A relay refuses whatever comes from someone without its keys, and sends nothing back. */
final class PacketTarget implements Target {
  private static final InetSocketAddress SOMEWHERE =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);

  private final KeyRing zoneKeys = KeyRing.random();
  private final PacketCodec relay =
      PacketCodec.atRelay(
          () -> zoneKeys,
          id -> 0,
          1,
          Clock.SYSTEM,
          (to, packet) -> {
            throw new AssertionError("a stranger was answered");
          },
          (hello, salt) -> {
            throw new AssertionError("a stranger was missed");
          });

  @Override
  public void accept(byte[] input) {
    try {
      relay.receive(SOMEWHERE, ByteBuffer.wrap(input));
    } catch (MalformedMessageException refused) {
      return;
    }
    throw new AssertionError("a stranger was believed");
  }

  /** Properly sealed, but with another zone's key. */
  @Override
  public List<byte[]> seeds() {
    KeyRing wrongKeys = KeyRing.random().forSource("s1");
    List<byte[]> packets = new ArrayList<>();
    PacketCodec.atSource("s1", () -> wrongKeys, Clock.SYSTEM, (to, packet) -> packets.add(packet))
        .send(SOMEWHERE, new Hello("s1", 1, 0, false, new TreeMap<>(), List.of("load")));
    return packets;
  }
}
