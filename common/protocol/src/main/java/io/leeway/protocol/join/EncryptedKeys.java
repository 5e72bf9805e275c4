package io.leeway.protocol.join;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.protocol.seal.Hmac;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.security.spec.X509EncodedKeySpec;
import javax.crypto.Cipher;
import javax.crypto.KeyAgreement;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * A source's keys, which only the agent that asked can read: ephemeral X25519 (RFC 7748), HKDF with
 * SHA-256 (RFC 5869) salted with the request's tag, and AES-256-GCM. To encrypt with the token's
 * secret would not do, because every server that joins has the same token.
 *
 * @param publicKey the relay's, used this once
 */
record EncryptedKeys(byte[] publicKey, byte[] ciphertext) {
  private static final String CURVE = "X25519";

  /** HKDF's info, and then the number of its first block. */
  private static final byte[] INFO = "leeway source keys\1".getBytes(UTF_8);

  /** The nonce can be fixed, because each AES key encrypts one message. */
  private static final GCMParameterSpec GCM = new GCMParameterSpec(128, new byte[12]);

  static KeyPair newKeyPair() {
    try {
      return KeyPairGenerator.getInstance(CURVE).generateKeyPair();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has " + CURVE, e);
    }
  }

  static EncryptedKeys encrypt(KeyRing keys, byte[] agentsPublicKey, byte[] requestTag) {
    KeyPair own = newKeyPair();
    try {
      Cipher cipher = cipher(Cipher.ENCRYPT_MODE, own, agentsPublicKey, requestTag);
      return new EncryptedKeys(
          own.getPublic().getEncoded(), cipher.doFinal(keys.text().getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new MalformedMessageException("its public key cannot be used");
    }
  }

  KeyRing decrypt(KeyPair own, byte[] requestTag) {
    try {
      Cipher cipher = cipher(Cipher.DECRYPT_MODE, own, publicKey, requestTag);
      return KeyRing.parse(new String(cipher.doFinal(ciphertext), UTF_8));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new MalformedMessageException("its keys cannot be decrypted");
    }
  }

  void write(WireWriter out) {
    out.bytes(publicKey).bytes(ciphertext);
  }

  static EncryptedKeys read(WireReader in) {
    return new EncryptedKeys(in.bytes(), in.bytes());
  }

  private static Cipher cipher(int mode, KeyPair own, byte[] peersPublicKey, byte[] salt)
      throws GeneralSecurityException {
    KeyAgreement agreement = KeyAgreement.getInstance(CURVE);
    agreement.init(own.getPrivate());
    agreement.doPhase(
        KeyFactory.getInstance(CURVE).generatePublic(new X509EncodedKeySpec(peersPublicKey)), true);
    byte[] extracted = hmac(salt, agreement.generateSecret());
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, new SecretKeySpec(hmac(extracted, INFO), "AES"), GCM);
    return cipher;
  }

  private static byte[] hmac(byte[] key, byte[] message) {
    return Hmac.of(new SecretKeySpec(key, Hmac.ALGORITHM), ByteBuffer.wrap(message));
  }
}
