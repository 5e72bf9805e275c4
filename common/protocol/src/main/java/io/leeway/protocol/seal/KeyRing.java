package io.leeway.protocol.seal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;

/**
 * The keys of a zone or of a source. The first seals, and any of them opens, so that a new key can
 * be accepted everywhere before it is used anywhere.
 *
 * <p>As text, each key is a line with its generation and its 32 bytes in base64.
 */
public record KeyRing(List<Key> keys) {
  private static final int KEY_BYTES = 32;
  private static final Pattern LINE = Pattern.compile("(\\d{1,9}) ([A-Za-z0-9+/]{43}=)");

  /** A forged packet is tried against each. */
  private static final int MAX_KEYS = 2;

  /** One generation. Later ones have greater numbers. */
  public record Key(int generation, SecretKey secret) {
    public static Key random(int generation) {
      byte[] secret = new byte[KEY_BYTES];
      new SecureRandom().nextBytes(secret);
      return of(generation, secret);
    }

    private static Key of(int generation, byte[] secret) {
      return new Key(generation, new SecretKeySpec(secret, Hmac.ALGORITHM));
    }

    private static Key parse(String line) {
      Matcher parts = LINE.matcher(line.strip());
      if (!parts.matches()) {
        throw new IllegalArgumentException("this is not a key that 'leeway keys' made");
      }
      return of(Integer.parseInt(parts.group(1)), Base64.getDecoder().decode(parts.group(2)));
    }

    private Key forSource(String id) {
      return of(generation, Hmac.of(secret, ByteBuffer.wrap(("source " + id).getBytes(UTF_8))));
    }

    private String line() {
      return generation + " " + Base64.getEncoder().encodeToString(secret.getEncoded()) + "\n";
    }

    @Override
    public String toString() {
      return "generation " + generation;
    }
  }

  public KeyRing {
    keys = List.copyOf(keys);
    if (keys.isEmpty() || keys.size() > MAX_KEYS) {
      throw new IllegalArgumentException("expected one key, or two during a rotation");
    }
  }

  public static KeyRing random() {
    return new KeyRing(List.of(Key.random(1)));
  }

  public static KeyRing parse(String text) {
    return new KeyRing(text.lines().filter(line -> !line.isBlank()).map(Key::parse).toList());
  }

  /**
   * From a zone's keys, those of one of its sources. They reveal nothing about other sources' keys.
   */
  public KeyRing forSource(String id) {
    return new KeyRing(keys.stream().map(key -> key.forSource(id)).toList());
  }

  /** The secret text that {@link #parse} reads. */
  public String text() {
    return keys.stream().map(Key::line).collect(joining());
  }
}
