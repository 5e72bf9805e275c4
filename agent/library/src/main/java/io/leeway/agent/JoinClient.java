package io.leeway.agent;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.join.Credential;
import io.leeway.protocol.join.JoinExchange;
import io.leeway.protocol.join.JoinExchange.Outcome;
import io.leeway.protocol.join.JoinExchange.Purpose;
import io.leeway.protocol.join.StatedMetrics;
import io.leeway.protocol.join.Verdict;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.wire.MalformedMessageException;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Asks a source's relays how it stands, and waits for their replies. It has sockets of its own and
 * says no hello, so it does not disturb a running agent with the same id.
 */
public final class JoinClient {
  private static final System.Logger LOG = System.getLogger(JoinClient.class.getName());
  private static final int ATTEMPTS = 4;
  private static final int REPLY_TIMEOUT_MS = 500;

  /** What one relay said, or why it said nothing. */
  public record RelayReply(InetSocketAddress relay, Outcome outcome) {
    @Override
    public String toString() {
      return "the relay %s:%d %s"
          .formatted(relay.getHostString(), relay.getPort(), outcome.explanation());
    }
  }

  private JoinClient() {}

  /**
   * Returns a reply for each relay. The first is the one that decides.
   *
   * @throws IOException if the source has neither a key nor a token that can be read
   */
  public static List<RelayReply> ask(SourceConfig config, Purpose purpose) throws IOException {
    return ask(config, StatedMetrics.UNKNOWN, purpose);
  }

  static List<RelayReply> ask(SourceConfig config, StatedMetrics metrics, Purpose purpose)
      throws IOException {
    List<InetSocketAddress> relays = config.lookUpRelays();
    Map<InetSocketAddress, Outcome> outcomes = new HashMap<>();
    for (Credential credential : credentialsOf(config)) {
      Map<InetSocketAddress, JoinExchange> exchanges = new LinkedHashMap<>();
      for (InetSocketAddress relay : relays) {
        Outcome earlier = outcomes.get(relay);
        if (!relay.isUnresolved() && (earlier == null || earlier.verdict() == Verdict.WRONG_KEY)) {
          exchanges.put(
              relay, new JoinExchange(config.id(), config.labels(), metrics, credential, purpose));
          outcomes.put(relay, Outcome.of(Verdict.NO_REPLY));
        }
      }
      outcomes.putAll(askAll(exchanges));
    }
    return relays.stream()
        .map(
            relay ->
                new RelayReply(
                    relay, outcomes.getOrDefault(relay, Outcome.of(Verdict.UNKNOWN_HOST))))
        .sorted(Comparator.comparing(reply -> reply.outcome().verdict()))
        .toList();
  }

  private static List<Credential> credentialsOf(SourceConfig config) throws IOException {
    Supplier<KeyRing> keys = config.keys();
    if (keys instanceof KeyFile file) {
      return file.credentials();
    }
    return keys == null ? List.of(Credential.NONE) : Credential.of(keys.get());
  }

  /**
   * Asks all the relays at once, so that one which is down keeps no other from hearing of the
   * server.
   */
  private static Map<InetSocketAddress, Outcome> askAll(
      Map<InetSocketAddress, JoinExchange> exchanges) {
    Map<InetSocketAddress, Outcome> outcomes = new HashMap<>();
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.setSoTimeout(REPLY_TIMEOUT_MS);
      for (int attempt = 0; attempt < ATTEMPTS && !isDecided(outcomes.values()); attempt++) {
        Map<InetSocketAddress, JoinExchange> open = new LinkedHashMap<>(exchanges);
        open.keySet().removeAll(outcomes.keySet());
        open.forEach((relay, exchange) -> send(exchange, relay, socket));
        outcomes.putAll(receive(open, socket));
      }
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "cannot ask the relays: {0}", e.getMessage());
    }
    return outcomes;
  }

  /** Returns whether a relay has given a verdict that no other relay could better. */
  private static boolean isDecided(Collection<Outcome> outcomes) {
    return outcomes.stream()
        .anyMatch(outcome -> outcome.keys() != null || outcome.verdict() == Verdict.BUSY);
  }

  private static void send(JoinExchange exchange, InetSocketAddress relay, DatagramSocket socket) {
    byte[] request = exchange.request();
    try {
      socket.send(new DatagramPacket(request, request.length, relay));
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "cannot ask {0}: {1}", relay, e.getMessage());
    }
  }

  /** Reads as many packets as there are open exchanges, or until none comes in time. */
  private static Map<InetSocketAddress, Outcome> receive(
      Map<InetSocketAddress, JoinExchange> open, DatagramSocket socket) throws IOException {
    Map<InetSocketAddress, Outcome> outcomes = new HashMap<>();
    try {
      for (int left = open.size(); left > 0; left--) {
        DatagramPacket reply = new DatagramPacket(new byte[Datagram.MAX_BYTES], Datagram.MAX_BYTES);
        socket.receive(reply);
        open.forEach(
            (relay, exchange) ->
                read(reply, exchange).ifPresent(outcome -> outcomes.put(relay, outcome)));
      }
    } catch (SocketTimeoutException e) {
      LOG.log(Level.DEBUG, "not all of {0} replied", open.keySet());
    }
    return outcomes;
  }

  /**
   * Returns nothing unless the packet is the reply in this exchange. A relay may reply from another
   * address.
   */
  private static Optional<Outcome> read(DatagramPacket reply, JoinExchange exchange) {
    try {
      return Optional.of(exchange.read(ByteBuffer.wrap(reply.getData(), 0, reply.getLength())));
    } catch (MalformedMessageException e) {
      return Optional.empty();
    }
  }
}
