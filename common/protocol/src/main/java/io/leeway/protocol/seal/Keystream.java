package io.leeway.protocol.seal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts part of a request to join, or of an older agent's packet, with AES-256-CTR, under a key
 * that is derived for that message alone. It adds no bytes and authenticates nothing, so the packet
 * needs a tag too.
 */
public final class Keystream {
  private static final String ALGORITHM = "AES/CTR/NoPadding";

  /** No packet begins with this, so no tag is ever one of the derived keys. */
  private static final byte[] PURPOSE = "keystream ".getBytes(UTF_8);

  private static final IvParameterSpec FIRST_BLOCK = new IvParameterSpec(new byte[16]);
  private static final ThreadLocal<Cipher> CIPHER = ThreadLocal.withInitial(Keystream::newCipher);

  private Keystream() {}

  /**
   * Encrypts or decrypts a range of bytes in place.
   *
   * @param unique must differ whenever the plain bytes do
   */
  public static void apply(SecretKey secret, byte[] unique, byte[] bytes, int from, int to) {
    ByteBuffer purpose = ByteBuffer.allocate(PURPOSE.length + unique.length);
    byte[] key = Hmac.of(secret, purpose.put(PURPOSE).put(unique).flip());
    Cipher cipher = CIPHER.get();
    try {
      cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"), FIRST_BLOCK);
      cipher.doFinal(bytes, from, to - from, bytes, from);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES refused a valid key", e);
    }
  }

  static Cipher newCipher() {
    try {
      return Cipher.getInstance(ALGORITHM);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + ALGORITHM, e);
    }
  }
}
