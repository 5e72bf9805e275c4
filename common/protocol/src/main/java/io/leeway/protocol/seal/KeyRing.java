package io.leeway.protocol.seal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.leeway.protocol.datagram.Names;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;

/**
 * The keys of a zone or of a source. The first seals, and any of them opens, so that a new key can
 * be accepted everywhere before it is used anywhere.
 *
 * <p>As text, each key is a line with its generation, its 32 bytes in base64 and its expiry. Each
 * revocation is a line {@code revoked COUNT ID} or {@code revoked-token NUMBER}, and a salt is a
 * line {@code salt NUMBER}.
 *
 * @param revocations in a zone's ring, how often the key of each source has been revoked
 * @param revokedTokens in a zone's ring, the join tokens that are revoked with the keys they
 *     fetched
 * @param salt in a source's ring, what makes it differ from every other ring that a join token has
 *     fetched for the same id. It is no secret, and is 0 in a ring that was made for a named id
 */
public record KeyRing(
    List<Key> keys, Map<String, Integer> revocations, List<TokenNumber> revokedTokens, long salt) {
  private static final int KEY_BYTES = 32;
  private static final Pattern KEY_LINE =
      Pattern.compile("(\\d{1,8}) ([A-Za-z0-9+/]{43}=)(?: (\\S+))?");
  private static final Pattern REVOCATION_LINE = Pattern.compile("revoked (\\d{1,9}) (.+)");
  private static final Pattern TOKEN_LINE = Pattern.compile("revoked-token (\\S+)");
  private static final Pattern SALT_LINE = Pattern.compile("salt (\\d{1,18})");
  private static final String NOT_A_KEY = "this is not a key that 'leeway keys' made";

  /** A forged packet is tried against each. */
  private static final int MAX_KEYS = 2;

  /**
   * One generation. Later ones have greater numbers.
   *
   * @param expiresAt from then on no server can join under it. It still seals and opens
   */
  public record Key(int generation, SecretKey secret, Instant expiresAt) {
    private static final Duration LIFETIME = Duration.ofDays(365);

    /** The expiry of a key whose file gives none, as in 0.1.0. */
    private static final String FAR_FUTURE = "9999-12-31T00:00:00Z";

    public static Key random(int generation) {
      byte[] secret = new byte[KEY_BYTES];
      new SecureRandom().nextBytes(secret);
      return of(generation, secret, Instant.now().plus(LIFETIME).truncatedTo(ChronoUnit.SECONDS));
    }

    private static Key of(int generation, byte[] secret, Instant expiresAt) {
      return new Key(generation, new SecretKeySpec(secret, Hmac.ALGORITHM), expiresAt);
    }

    private static Key parse(String line) {
      Matcher parts = KEY_LINE.matcher(line);
      if (!parts.matches()) {
        throw new IllegalArgumentException(NOT_A_KEY);
      }
      try {
        return of(
            Integer.parseInt(parts.group(1)),
            Base64.getDecoder().decode(parts.group(2)),
            Instant.parse(parts.group(3) == null ? FAR_FUTURE : parts.group(3)));
      } catch (DateTimeParseException e) {
        throw new IllegalArgumentException(NOT_A_KEY, e);
      }
    }

    /** A key that reveals nothing about this one, or about those derived for other purposes. */
    public Key derive(String purpose) {
      return of(generation, Hmac.of(secret, ByteBuffer.wrap(purpose.getBytes(UTF_8))), expiresAt);
    }

    private String line() {
      String encoded = Base64.getEncoder().encodeToString(secret.getEncoded());
      return generation + " " + encoded + " " + expiresAt + "\n";
    }

    @Override
    public String toString() {
      return "generation " + generation;
    }
  }

  public KeyRing(List<Key> keys) {
    this(keys, Map.of(), 0);
  }

  public KeyRing(List<Key> keys, Map<String, Integer> revocations, long salt) {
    this(keys, revocations, List.of(), salt);
  }

  public KeyRing {
    revokedTokens = List.copyOf(revokedTokens);
    keys = List.copyOf(keys);
    revocations = Map.copyOf(revocations);
    if (keys.isEmpty() || keys.size() > MAX_KEYS) {
      throw new IllegalArgumentException("expected one key, or two during a rotation");
    }
  }

  public static KeyRing random() {
    return new KeyRing(List.of(Key.random(1)));
  }

  public static KeyRing parse(String text) {
    List<Key> keys = new ArrayList<>();
    Map<String, Integer> revocations = new HashMap<>();
    List<TokenNumber> revokedTokens = new ArrayList<>();
    long salt = 0;
    for (String line : text.lines().filter(line -> !line.isBlank()).toList()) {
      Matcher revocation = REVOCATION_LINE.matcher(line);
      Matcher salted = SALT_LINE.matcher(line.strip());
      Matcher token = TOKEN_LINE.matcher(line.strip());
      if (token.matches()) {
        revokedTokens.add(TokenNumber.parse(token.group(1)));
      } else if (salted.matches()) {
        salt = Long.parseLong(salted.group(1));
      } else if (revocation.matches()) {
        revocations.put(revocation.group(2), Integer.valueOf(revocation.group(1)));
      } else {
        keys.add(Key.parse(line.strip()));
      }
    }
    return new KeyRing(keys, revocations, revokedTokens, salt);
  }

  /** The key that seals. */
  public Key inUse() {
    return keys.get(0);
  }

  /** A positive number that grows with each step of each rotation. */
  public int rotationStep() {
    int settled = 3 * inUse().generation();
    if (keys.size() == 1) {
      return settled;
    }
    boolean switched = inUse().generation() > keys.get(1).generation();
    return switched ? settled - 1 : settled + 1;
  }

  /** Returns whether a ring at some {@link #rotationStep} seals with a key older than all these. */
  public boolean hasDroppedKeyUsedAt(int step) {
    return step > 0 && keys.stream().allMatch(key -> key.generation() > (step + 1L) / 3);
  }

  /** Returns the same ring with just one of its keys. */
  public KeyRing withOnly(SecretKey secret) {
    return withKeys(keys.stream().filter(key -> key.secret().equals(secret)).toList());
  }

  /** Returns a ring of other keys, in which the same things are revoked. */
  public KeyRing withKeys(List<Key> others) {
    return new KeyRing(others, revocations, revokedTokens, salt);
  }

  /**
   * From a zone's keys, those of one of its sources. They reveal nothing about other sources' keys.
   */
  public KeyRing forSource(String id) {
    return forSource(id, 0);
  }

  /** Returns a source's keys with this salt, which reveal nothing about those with any other. */
  public KeyRing forSource(String id, long sourceSalt) {
    Integer revoked = revocations.get(id);
    String purpose = revoked == null ? "source " + id : "reissue " + revoked + " " + id;
    boolean isOfRevokedToken = revokedTokens.stream().anyMatch(token -> token.gave(sourceSalt));
    // Nobody is ever given the keys that stand in for those of a revoked token.
    String kind = isOfRevokedToken ? "void " : "salt ";
    String salted = sourceSalt == 0 ? purpose : kind + sourceSalt + " " + purpose;
    return new KeyRing(keys.stream().map(key -> key.derive(salted)).toList(), Map.of(), sourceSalt);
  }

  /** A zone's ring in which this source has new keys, and every other has the same as before. */
  public KeyRing revoking(String source) {
    Names.checkText("source id", source);
    Map<String, Integer> more = new HashMap<>(revocations);
    more.merge(source, 1, Integer::sum);
    return new KeyRing(keys, more, revokedTokens, salt);
  }

  /** Returns a zone's ring that refuses a join token, and every key that it has fetched. */
  public KeyRing revoking(TokenNumber token) {
    List<TokenNumber> more =
        Stream.concat(revokedTokens.stream(), Stream.of(token)).distinct().toList();
    return new KeyRing(keys, revocations, more, salt);
  }

  /**
   * The secret text that {@link #parse} reads. The keys are last, so no part of it is a ring that
   * lacks a revocation or its salt.
   */
  public String text() {
    StringBuilder text = new StringBuilder(salt == 0 ? "" : "salt " + salt + "\n");
    new TreeMap<>(revocations)
        .forEach((source, count) -> text.append("revoked " + count + " " + source + "\n"));
    revokedTokens.forEach(token -> text.append("revoked-token " + token + "\n"));
    return text + keys.stream().map(Key::line).collect(joining());
  }
}
