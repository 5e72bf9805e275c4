package io.leeway.protocol.join;

import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.seal.Keystream;
import io.leeway.protocol.wire.Versions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.SortedMap;
import java.util.TreeMap;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;

/**
 * An agent asks how it stands.
 *
 * @param nonce makes each request's tag, which the reply repeats, differ from all others
 * @param token null if the request is authenticated with the source's own key
 * @param publicKey what to encrypt keys to, or null if none are wanted
 * @param salt that of the source's own key. It is left out if it is 0
 * @param metrics they are left out if they are unknown
 */
record JoinRequest(
    String source,
    SortedMap<String, String> labels,
    long nonce,
    JoinToken.@Nullable Claims token,
    int rotationStep,
    byte @Nullable [] publicKey,
    long salt,
    StatedMetrics metrics) {

  /** More than the longest reply, so that a relay never sends more than it was sent. */
  private static final int PADDING_BYTES = 400;

  JoinRequest {
    Names.checkSource(source, labels);
  }

  Envelope seal(SecretKey secret) {
    return Envelope.seal(
        Envelope.REQUEST, Versions.OLDEST_AGENT, out -> write(out, secret), secret);
  }

  private void write(WireWriter out, SecretKey secret) {
    byte[] encrypted = applyKeystream(new WireWriter().labels(labels).toBytes(), nonce, secret);
    out.bytes(new byte[PADDING_BYTES]).text(source).fixed64(nonce).bytes(encrypted);
    out.optional(token, JoinToken.Claims::write).unsigned(rotationStep);
    out.optional(publicKey, (key, o) -> o.bytes(key));
    if (!metrics.equals(StatedMetrics.UNKNOWN)) {
      metrics.write(out.unsigned(salt));
    } else if (salt != 0) {
      out.unsigned(salt);
    }
  }

  /**
   * Reads a request, without checking its tag.
   *
   * @param secret null to learn only which secret it claims. Encrypted labels are then left out
   */
  static JoinRequest open(Envelope envelope, @Nullable SecretKey secret) {
    return envelope.read(Envelope.REQUEST, in -> read(in, secret));
  }

  private static JoinRequest read(WireReader in, @Nullable SecretKey secret) {
    WireReader.require(in.bytes().length >= PADDING_BYTES, "it is not padded");
    String source = in.text();
    long nonce = in.fixed64();
    byte[] encrypted = in.bytes();
    SortedMap<String, String> labels =
        secret == null
            ? new TreeMap<>()
            : WireReader.decode(
                ByteBuffer.wrap(applyKeystream(encrypted, nonce, secret)), WireReader::labels);
    return new JoinRequest(
        source,
        labels,
        nonce,
        in.optional(JoinToken.Claims::read),
        in.index(),
        in.optional(WireReader::bytes),
        in.hasRemaining() ? in.unsigned() : 0,
        in.hasRemaining() ? StatedMetrics.read(in) : StatedMetrics.UNKNOWN);
  }

  private static byte[] applyKeystream(byte[] bytes, long nonce, SecretKey secret) {
    byte[] unique = ByteBuffer.allocate(Long.BYTES).putLong(nonce).array();
    Keystream.apply(secret, unique, bytes, 0, bytes.length);
    return bytes;
  }
}
