package io.leeway.protocol.seal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts one source's packets with AES-256-CTR, and takes each packet's tag as the first counter.
 * That is the SIV construction, and journal/cheap-seal.md has the argument. It keeps its AES key
 * expanded, which is most of the work for a packet. It belongs to one thread.
 */
final class PacketCipher {
  /** Nothing else that a source's key authenticates begins with this, so no tag is the AES key. */
  private static final byte[] PURPOSE = "packet cipher".getBytes(UTF_8);

  /** To work in place, a cipher would allocate a copy of each packet, and then wipe it. */
  private static final ThreadLocal<byte[]> COPY = ThreadLocal.withInitial(() -> new byte[0]);

  /** A cipher expands a key again only if it differs from the last one that it was given. */
  private record Keyed(SecretKey secret, SecretKey aesKey, Cipher cipher) {}

  /* A ring has two keys while they are rotated. */
  private @Nullable Keyed newer;
  private @Nullable Keyed older;

  /** Encrypts or decrypts a range of bytes in place. */
  void apply(SecretKey secret, byte[] tag, byte[] bytes, int from, int to) {
    Keyed keyed = keyedWith(secret);
    try {
      keyed.cipher.init(Cipher.ENCRYPT_MODE, keyed.aesKey, new IvParameterSpec(tag));
      keyed.cipher.doFinal(copyOf(bytes, from, to), 0, to - from, bytes, from);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES refused a valid key", e);
    }
  }

  private static byte[] copyOf(byte[] bytes, int from, int to) {
    byte[] copy = COPY.get();
    if (copy.length < to - from) {
      copy = new byte[to - from];
      COPY.set(copy);
    }
    System.arraycopy(bytes, from, copy, 0, to - from);
    return copy;
  }

  @SuppressWarnings("ReferenceEquality") // An equal secret only has its key derived again.
  private Keyed keyedWith(SecretKey secret) {
    if (newer != null && newer.secret == secret) {
      return newer;
    } else if (older != null && older.secret == secret) {
      return older;
    }
    SecretKey aesKey = new SecretKeySpec(Hmac.of(secret, ByteBuffer.wrap(PURPOSE)), "AES");
    Keyed added = new Keyed(secret, aesKey, older == null ? Keystream.newCipher() : older.cipher);
    older = newer;
    newer = added;
    return added;
  }
}
