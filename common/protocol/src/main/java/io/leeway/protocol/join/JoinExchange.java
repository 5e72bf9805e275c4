package io.leeway.protocol.join;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.wire.MalformedMessageException;
import java.nio.ByteBuffer;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The agent's end of one exchange: it makes a request, and reads the reply to it. */
public final class JoinExchange {
  private static final SecureRandom NONCES = new SecureRandom();

  /** Whether the relay is asked for any keys that are due, or only for its verdict. */
  public enum Purpose {
    GET_KEYS,
    CHECK
  }

  /**
   * What came of an exchange.
   *
   * @param label the one that is refused, or empty
   * @param keys to use from now on, or null if none were given
   */
  public record Outcome(Verdict verdict, String label, @Nullable KeyRing keys) {
    public static Outcome of(Verdict verdict) {
      return new Outcome(verdict, "", null);
    }

    /** Completes a sentence that begins with the relay's name. */
    public String explanation() {
      return (verdict.explanation() + " " + label).strip();
    }
  }

  private final Credential credential;
  private final @Nullable KeyPair keyPair;
  private final Envelope request;

  public JoinExchange(
      String source, SortedMap<String, String> labels, Credential credential, Purpose purpose) {
    this(source, labels, StatedMetrics.UNKNOWN, credential, purpose);
  }

  /** A request with a join token also states the agent's metrics, if the packet has room. */
  public JoinExchange(
      String source,
      SortedMap<String, String> labels,
      StatedMetrics metrics,
      Credential credential,
      Purpose purpose) {
    this.credential = credential;
    this.keyPair = purpose == Purpose.GET_KEYS ? EncryptedKeys.newKeyPair() : null;
    byte[] publicKey = keyPair == null ? null : keyPair.getPublic().getEncoded();
    Function<StatedMetrics, Envelope> stating =
        stated -> {
          JoinRequest fields =
              new JoinRequest(
                  source,
                  labels,
                  NONCES.nextLong(),
                  credential.token(),
                  credential.rotationStep(),
                  publicKey,
                  credential.salt(),
                  stated);
          return fields.seal(credential.secret());
        };
    Envelope whole = stating.apply(credential.token() == null ? StatedMetrics.UNKNOWN : metrics);
    this.request =
        whole.bytes().length <= Datagram.MAX_BYTES ? whole : stating.apply(StatedMetrics.UNKNOWN);
  }

  /** The packet to send. It may be sent again. */
  public byte[] request() {
    return request.bytes().clone();
  }

  /**
   * Reads the packet that lies between 0 and the buffer's limit.
   *
   * @throws MalformedMessageException if it is garbage, forged, or the reply to another request
   */
  public Outcome read(ByteBuffer packet) {
    Envelope envelope = Envelope.copyOf(packet);
    JoinReply reply = envelope.read(Envelope.REPLY, JoinReply::read);
    require(Arrays.equals(reply.requestTag(), request.tag()), "it replies to another request");
    if (!reply.verdict().isAuthenticated()) {
      return Outcome.of(reply.verdict());
    }
    require(envelope.isSealedWith(credential.secret()), "it is forged");
    EncryptedKeys keys = reply.keys();
    return new Outcome(
        reply.verdict(),
        reply.label().replaceAll("\\p{Cntrl}", "?"),
        keys == null || keyPair == null ? null : keys.decrypt(keyPair, request.tag()));
  }
}
