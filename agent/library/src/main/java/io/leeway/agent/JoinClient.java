package io.leeway.agent;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.join.Credential;
import io.leeway.protocol.join.JoinExchange;
import io.leeway.protocol.join.JoinExchange.Outcome;
import io.leeway.protocol.join.JoinExchange.Purpose;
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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/**
 * Asks a source's relays how it stands, and waits for their replies. It has sockets of its own and
 * says no hello, so it does not disturb a running agent with the same id.
 */
public final class JoinClient {
  private static final System.Logger LOG = System.getLogger(JoinClient.class.getName());
  private static final int ATTEMPTS = 3;
  private static final int REPLY_TIMEOUT_MS = 700;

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
    List<Credential> credentials = credentialsOf(config);
    List<RelayReply> replies = new ArrayList<>();
    for (InetSocketAddress relay : config.lookUpRelays()) {
      Outcome outcome = Outcome.of(Verdict.WRONG_KEY);
      for (Credential credential : credentials) {
        if (outcome.verdict() == Verdict.WRONG_KEY) {
          outcome = ask(relay, new JoinExchange(config.id(), config.labels(), credential, purpose));
        }
      }
      replies.add(new RelayReply(relay, outcome));
    }
    replies.sort(Comparator.comparing(reply -> reply.outcome().verdict()));
    return replies;
  }

  private static List<Credential> credentialsOf(SourceConfig config) throws IOException {
    Supplier<KeyRing> keys = config.keys();
    if (keys instanceof KeyFile file) {
      return file.credentials();
    }
    return keys == null ? List.of(Credential.NONE) : Credential.of(keys.get());
  }

  private static Outcome ask(InetSocketAddress relay, JoinExchange exchange) {
    if (relay.isUnresolved()) {
      return Outcome.of(Verdict.UNKNOWN_HOST);
    }
    byte[] request = exchange.request();
    DatagramPacket reply = new DatagramPacket(new byte[Datagram.MAX_BYTES], Datagram.MAX_BYTES);
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.setSoTimeout(REPLY_TIMEOUT_MS);
      for (int attempt = 1; attempt <= ATTEMPTS; attempt++) {
        try {
          socket.send(new DatagramPacket(request, request.length, relay));
          socket.receive(reply);
          return exchange.read(ByteBuffer.wrap(reply.getData(), 0, reply.getLength()));
        } catch (SocketTimeoutException | MalformedMessageException e) {
          LOG.log(
              Level.DEBUG, "attempt {0} to ask {1} failed: {2}", attempt, relay, e.getMessage());
        }
      }
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "cannot ask {0}: {1}", relay, e.getMessage());
    }
    return Outcome.of(Verdict.NO_REPLY);
  }
}
