package io.leeway.link.transport;

import io.leeway.link.transport.LinkEndpoint.Role;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts and authenticates one link's datagrams with AES-256-GCM. Big-endian:
 *
 * <pre>
 * | link id (8) | packet number (8) | encrypted frame | tag (16) |
 * </pre>
 *
 * The key is used by this link alone. The nonce is the sender's role and the packet number, so it
 * is never used twice, and a datagram that is sent back to its sender is refused.
 */
public final class DatagramCipher {
  private static final int HEADER_BYTES = 2 * Long.BYTES;
  private static final int TAG_BYTES = 16;
  private static final int NONCE_BYTES = 12;

  public static final int OVERHEAD_BYTES = HEADER_BYTES + TAG_BYTES;

  /** An authentic datagram. */
  public record Opened(long packetNumber, ByteBuffer body) {}

  private final long linkId;
  private final SecretKey key;
  private final Role role;

  /** One for each direction, since the JDK refuses to encrypt with the nonce that it used last. */
  private final Cipher encrypting = newCipher();

  private final Cipher decrypting = newCipher();

  public DatagramCipher(LinkAccepted accepted, Role role) {
    this.linkId = accepted.linkId();
    this.key = new SecretKeySpec(accepted.key(), "AES");
    this.role = role;
  }

  /** The link that a datagram names, unverified. */
  public static long claimedLinkId(ByteBuffer datagram) {
    WireReader.require(datagram.limit() > OVERHEAD_BYTES, "it is too short");
    return datagram.getLong(0);
  }

  public long linkId() {
    return linkId;
  }

  public ByteBuffer seal(long packetNumber, byte[] body) {
    ByteBuffer datagram = ByteBuffer.allocate(OVERHEAD_BYTES + body.length);
    datagram.putLong(linkId).putLong(packetNumber);
    try {
      encrypting.init(Cipher.ENCRYPT_MODE, key, nonce(role, packetNumber));
      encrypting.doFinal(body, 0, body.length, datagram.array(), HEADER_BYTES);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM refused a valid key and nonce", e);
    }
    return datagram.clear();
  }

  /**
   * Opens the datagram that lies between 0 and the buffer's limit.
   *
   * @throws MalformedMessageException unless the other end of this link sealed it
   */
  public Opened open(ByteBuffer datagram) {
    WireReader.require(claimedLinkId(datagram) == linkId, "it is for another link");
    long packetNumber = datagram.getLong(Long.BYTES);
    byte[] encrypted = new byte[datagram.limit() - HEADER_BYTES];
    datagram.get(HEADER_BYTES, encrypted);
    Role sender = role == Role.DIALLING ? Role.ACCEPTING : Role.DIALLING;
    try {
      decrypting.init(Cipher.DECRYPT_MODE, key, nonce(sender, packetNumber));
      return new Opened(packetNumber, ByteBuffer.wrap(decrypting.doFinal(encrypted)));
    } catch (AEADBadTagException e) {
      throw new MalformedMessageException("it is forged or damaged");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM refused a valid key and nonce", e);
    }
  }

  private static GCMParameterSpec nonce(Role sender, long packetNumber) {
    ByteBuffer nonce =
        ByteBuffer.allocate(NONCE_BYTES).putInt(sender.ordinal()).putLong(packetNumber);
    return new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce.array());
  }

  private static Cipher newCipher() {
    try {
      return Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES-GCM", e);
    }
  }
}
