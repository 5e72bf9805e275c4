package io.leeway.protocol.join;

import io.leeway.protocol.seal.Hmac;
import io.leeway.protocol.seal.KeyRing;
import java.util.List;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * What an agent authenticates a request with: a key of its own, or a join token.
 *
 * @param rotationStep that of the keys that it holds, or 0 with a token
 * @param salt that of the keys that it holds, or 0 with a token
 */
public record Credential(
    SecretKey secret, JoinToken.@Nullable Claims token, int rotationStep, long salt) {

  /** Known to everyone. An agent and a relay that both run without security use it. */
  public static final Credential NONE =
      new Credential(new SecretKeySpec(new byte[1], Hmac.ALGORITHM), null, 0);

  public Credential(SecretKey secret, JoinToken.@Nullable Claims token, int rotationStep) {
    this(secret, token, rotationStep, 0);
  }

  public static Credential of(JoinToken token) {
    return new Credential(token.secret(), token.claims(), 0);
  }

  /** One for each key, since during a rotation the relay may know only one of them. */
  public static List<Credential> of(KeyRing keys) {
    return keys.keys().stream()
        .map(key -> new Credential(key.secret(), null, keys.rotationStep(), keys.salt()))
        .toList();
  }
}
