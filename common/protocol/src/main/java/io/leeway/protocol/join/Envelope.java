package io.leeway.protocol.join;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.protocol.seal.Hmac;
import io.leeway.protocol.wire.Versions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.crypto.SecretKey;

/**
 * The packet that holds a request or a reply.
 *
 * <pre>
 * | 0xC0 for a request, 0xC1 for a reply (1) | version (1) | fields | HMAC-SHA-256 of all that (32) |
 * </pre>
 *
 * No sealed or plain datagram begins with either byte.
 */
record Envelope(byte[] bytes) {
  static final int REQUEST = 0xC0;
  static final int REPLY = 0xC1;
  private static final int TAG_BYTES = 32;

  static Envelope seal(int kind, Consumer<WireWriter> fields, SecretKey secret) {
    return seal(kind, Versions.DATAGRAM_LAYOUT, fields, secret);
  }

  static Envelope seal(int kind, int version, Consumer<WireWriter> fields, SecretKey secret) {
    WireWriter out = new WireWriter();
    fields.accept(out.octet(kind).octet(version));
    byte[] covered = out.toBytes();
    byte[] tag = Hmac.of(secret, ByteBuffer.wrap(covered));
    return new Envelope(
        ByteBuffer.allocate(covered.length + TAG_BYTES).put(covered).put(tag).array());
  }

  static Envelope copyOf(ByteBuffer packet) {
    require(packet.limit() > TAG_BYTES, "it is too short");
    byte[] bytes = new byte[packet.limit()];
    packet.get(0, bytes);
    return new Envelope(bytes);
  }

  /** Reads the fields, which say what secret to check the tag with. It is not checked here. */
  <T> T read(int kind, Function<WireReader, T> fields) {
    return WireReader.decode(
        covered(),
        in -> {
          require(in.octet() == kind, "it was not meant for this end");
          in.requireVersion(
              kind == REQUEST ? Versions.OLDEST_AGENT : Versions.DATAGRAM_LAYOUT, Versions.CURRENT);
          return fields.apply(in);
        });
  }

  boolean isSealedWith(SecretKey secret) {
    return MessageDigest.isEqual(tag(), Hmac.of(secret, covered()));
  }

  byte[] tag() {
    return Arrays.copyOfRange(bytes, bytes.length - TAG_BYTES, bytes.length);
  }

  private ByteBuffer covered() {
    return ByteBuffer.wrap(bytes, 0, bytes.length - TAG_BYTES);
  }
}
