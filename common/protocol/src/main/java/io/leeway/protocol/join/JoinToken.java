package io.leeway.protocol.join;

import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.seal.Hmac;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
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

  /**
   * What a token allows.
   *
   * @param source the one id that it is for, which may be in use; null for any id that is not
   * @param isSalted whether each key that it fetches has a salt of its own. That is so of every
   *     token for any id, unless version 5 made it
   */
  public record Claims(long expiresAtSeconds, @Nullable String source, boolean isSalted) {
    private static final int ANY_ID = 0;
    private static final int ONE_ID = 1;
    private static final int ANY_ID_SALTED = 2;

    public Claims(long expiresAtSeconds, @Nullable String source) {
      this(expiresAtSeconds, source, source == null);
    }

    public Claims {
      if (source != null) {
        Names.checkText("source id", source);
      }
    }

    /**
     * One for each key of the zone. Revoking a source's key also ends the tokens for its id, but
     * that key cannot make one.
     */
    List<SecretKey> secrets(KeyRing zoneKeys) {
      String scope =
          source == null ? "" : " " + zoneKeys.revocations().getOrDefault(source, 0) + " " + source;
      String purpose = (isSalted ? "join salted " : "join ") + expiresAtSeconds + scope;
      return zoneKeys.keys().stream().map(key -> key.derive(purpose).secret()).toList();
    }

    void write(WireWriter out) {
      out.unsigned(expiresAtSeconds);
      if (source == null) {
        out.octet(isSalted ? ANY_ID_SALTED : ANY_ID);
      } else {
        out.octet(ONE_ID).text(source);
      }
    }

    static Claims read(WireReader in) {
      long expiresAtSeconds = in.unsigned();
      int kind = in.octet();
      WireReader.require(kind <= ANY_ID_SALTED, "an unknown kind of token");
      return new Claims(expiresAtSeconds, kind == ONE_ID ? in.text() : null, kind == ANY_ID_SALTED);
    }
  }

  /** Makes a token under the key in use, which must not expire before it. */
  public static JoinToken issue(KeyRing zoneKeys, Instant expiresAt, @Nullable String source) {
    if (expiresAt.isAfter(zoneKeys.inUse().expiresAt())) {
      throw new IllegalArgumentException(
          "the zone's key expires at %s, and a token cannot outlast it: rotate the key"
              .formatted(zoneKeys.inUse().expiresAt()));
    }
    Claims claims = new Claims(expiresAt.getEpochSecond(), source);
    return new JoinToken(claims, claims.secrets(zoneKeys).get(0));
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
