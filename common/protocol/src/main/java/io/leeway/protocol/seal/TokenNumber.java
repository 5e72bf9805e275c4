package io.leeway.protocol.seal;

import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/**
 * Names a join token for any id, and is no secret. The salt of each key that the token fetches
 * begins with it, so the roster shows which servers a token has admitted.
 */
public record TokenNumber(int value) {
  private static final int BITS = 24;

  /** A salt then has 53 bits, so that any reader of a backup's JSON keeps it exactly. */
  private static final int RANDOM_BITS = 29;

  public static TokenNumber ofClaims(byte[] claims) {
    return new TokenNumber(ByteBuffer.wrap(Sha256.of(claims)).getInt() >>> (Integer.SIZE - BITS));
  }

  public static TokenNumber parse(String text) {
    if (!text.matches("\\p{XDigit}{6}")) {
      throw new IllegalArgumentException("a join token's number has six hexadecimal digits");
    }
    return new TokenNumber(Integer.parseInt(text, 16));
  }

  public long newSalt(RandomGenerator random) {
    return (long) value << RANDOM_BITS | random.nextLong(1, 1L << RANDOM_BITS);
  }

  /** Returns whether this token fetched the key that has a salt. */
  public boolean gave(long salt) {
    return salt != 0 && salt >>> RANDOM_BITS == value;
  }

  @Override
  public String toString() {
    return "%06x".formatted(value);
  }
}
