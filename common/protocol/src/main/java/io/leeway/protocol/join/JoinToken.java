package io.leeway.protocol.join;

import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.seal.Hmac;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.seal.TokenNumber;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Lets servers get their first keys from a zone's relay. Its secret is derived from its claims and
 * the zone's key, so a relay needs no list of tokens. Only the claims are ever sent.
 */
public record JoinToken(Claims claims, SecretKey secret) {
  /** Lets a scanner recognise a token that has leaked. */
  private static final String PREFIX = "leeway_join_";

  private static final SecureRandom SERIALS = new SecureRandom();

  /**
   * What a token allows.
   *
   * @param source the one id that it is for, which may be in use; null for any id that is not
   * @param isSalted whether each key that it fetches has a salt of its own. That is so of every
   *     token for any id, unless version 5 made it
   * @param maxServers how many ids it may be used for, or 0 for any number
   * @param serial in a token with such a limit, what keeps it from sharing that with another token
   */
  public record Claims(
      long expiresAtSeconds,
      @Nullable String source,
      boolean isSalted,
      int maxServers,
      long serial) {
    private static final int ANY_ID = 0;
    private static final int ONE_ID = 1;
    private static final int ANY_ID_SALTED = 2;
    private static final int SOME_IDS = 3;

    public Claims(long expiresAtSeconds, @Nullable String source, boolean isSalted) {
      this(expiresAtSeconds, source, isSalted, 0, 0);
    }

    public Claims(long expiresAtSeconds, @Nullable String source) {
      this(expiresAtSeconds, source, source == null);
    }

    public Claims {
      if (source != null) {
        Names.checkText("source id", source);
      }
    }

    public TokenNumber number() {
      WireWriter out = new WireWriter();
      write(out);
      return TokenNumber.ofClaims(out.toBytes());
    }

    /**
     * One for each key of the zone. Revoking a source's key also ends the tokens for its id, but
     * that key cannot make one.
     */
    List<SecretKey> secrets(KeyRing zoneKeys) {
      if (source == null && zoneKeys.revokedTokens().contains(number())) {
        return List.of();
      }
      String limit = maxServers == 0 ? "" : " for " + maxServers + " " + serial;
      String scope =
          source == null ? "" : " " + zoneKeys.revocations().getOrDefault(source, 0) + " " + source;
      String purpose = (isSalted ? "join salted " : "join ") + expiresAtSeconds + limit + scope;
      return zoneKeys.keys().stream().map(key -> key.derive(purpose).secret()).toList();
    }

    void write(WireWriter out) {
      out.unsigned(expiresAtSeconds);
      if (maxServers > 0) {
        out.octet(SOME_IDS).unsigned(maxServers).fixed64(serial);
      } else if (source == null) {
        out.octet(isSalted ? ANY_ID_SALTED : ANY_ID);
      } else {
        out.octet(ONE_ID).text(source);
      }
    }

    static Claims read(WireReader in) {
      long expiresAtSeconds = in.unsigned();
      int kind = in.octet();
      WireReader.require(kind <= SOME_IDS, "an unknown kind of token");
      if (kind == SOME_IDS) {
        return new Claims(expiresAtSeconds, null, true, in.index(), in.fixed64());
      }
      return new Claims(expiresAtSeconds, kind == ONE_ID ? in.text() : null, kind == ANY_ID_SALTED);
    }
  }

  /** Makes a token under the key in use, which must not expire before it. */
  public static JoinToken issue(KeyRing zoneKeys, Instant expiresAt, @Nullable String source) {
    return issue(zoneKeys, new Claims(expiresAt.getEpochSecond(), source));
  }

  /** Makes a token for at most so many ids that are not in use. */
  public static JoinToken issueLimited(KeyRing zoneKeys, Instant expiresAt, int maxServers) {
    if (maxServers < 1) {
      throw new IllegalArgumentException("a join token must admit at least one server");
    }
    long serial = SERIALS.nextLong();
    return issue(zoneKeys, new Claims(expiresAt.getEpochSecond(), null, true, maxServers, serial));
  }

  private static JoinToken issue(KeyRing zoneKeys, Claims claims) {
    if (claims.expiresAtSeconds() > zoneKeys.inUse().expiresAt().getEpochSecond()) {
      throw new IllegalArgumentException(
          "the zone's key expires at %s, and a token cannot outlast it: rotate the key"
              .formatted(zoneKeys.inUse().expiresAt()));
    }
    List<SecretKey> secrets = claims.secrets(zoneKeys);
    if (secrets.isEmpty()) {
      throw new IllegalArgumentException("that would be a token that is revoked; make it again");
    }
    return new JoinToken(claims, secrets.get(0));
  }

  /** Returns whether one of a zone's present keys made this token, or the zone has revoked it. */
  public boolean isKnownTo(KeyRing zoneKeys) {
    return claims.secrets(zoneKeys).contains(secret)
        || zoneKeys.revokedTokens().contains(claims.number());
  }

  public static JoinToken parse(String text) {
    try {
      WireReader.require(text.strip().startsWith(PREFIX), "it has no prefix");
      byte[] bytes = Base64.getUrlDecoder().decode(text.strip().substring(PREFIX.length()));
      return WireReader.decode(
          ByteBuffer.wrap(bytes),
          in -> new JoinToken(Claims.read(in), new SecretKeySpec(in.bytes(), Hmac.ALGORITHM)));
    } catch (MalformedMessageException | IllegalArgumentException e) {
      throw new IllegalArgumentException("this is not a token that 'leeway keys join' made", e);
    }
  }

  /** The secret text that {@link #parse} reads. */
  public String text() {
    WireWriter out = new WireWriter();
    claims.write(out);
    byte[] bytes = out.bytes(secret.getEncoded()).toBytes();
    return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  @Override
  public String toString() {
    return claims.toString();
  }
}
