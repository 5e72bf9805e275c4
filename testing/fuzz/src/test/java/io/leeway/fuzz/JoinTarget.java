package io.leeway.fuzz;

import io.leeway.protocol.join.Credential;
import io.leeway.protocol.join.JoinExchange;
import io.leeway.protocol.join.JoinExchange.Purpose;
import io.leeway.protocol.join.JoinServer;
import io.leeway.protocol.join.JoinToken;
import io.leeway.protocol.join.SourceStatus;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.MalformedMessageException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A relay refuses a stranger's join request, consults nothing, and replies with fewer bytes. */
final class JoinTarget implements Target, JoinServer.Zone {
  private static final InetSocketAddress SOMEWHERE =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);

  private final KeyRing zoneKeys = KeyRing.random();

  @Override
  public void accept(byte[] input) {
    JoinServer relay =
        new JoinServer(
            () -> zoneKeys,
            this,
            Clock.SYSTEM,
            (to, reply) -> {
              if (reply.length >= input.length) {
                throw new AssertionError("a request was amplified");
              }
            });
    try {
      relay.receive(SOMEWHERE, ByteBuffer.wrap(input));
    } catch (MalformedMessageException refused) {
      return;
    }
    throw new AssertionError("a stranger was believed");
  }

  /** With another zone's key, and with its token. */
  @Override
  public List<byte[]> seeds() {
    KeyRing wrongKeys = KeyRing.random();
    return Stream.of(
            Credential.of(wrongKeys.forSource("s1")).get(0),
            Credential.of(JoinToken.issue(wrongKeys, Instant.EPOCH, "s1")))
        .map(credential -> new JoinExchange("s1", new TreeMap<>(), credential, Purpose.GET_KEYS))
        .map(JoinExchange::request)
        .toList();
  }

  @Override
  public SourceStatus statusOf(String source) {
    throw new AssertionError("the roster was read for a stranger");
  }

  @Override
  public Optional<String> refusedLabel(Map<String, String> labels) {
    throw new AssertionError("the pins were read for a stranger");
  }
}
