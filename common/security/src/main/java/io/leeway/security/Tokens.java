package io.leeway.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.leeway.protocol.seal.Sha256;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The API tokens that coordinators accept. As text, each is a line with its name, its role and its
 * SHA-256. A token is 256 random bits, so its hash needs no salt and gives nothing away.
 */
public final class Tokens {
  public static final Tokens NONE = new Tokens(Map.of());

  private static final int SECRET_BYTES = 32;
  private static final Pattern NAME = Pattern.compile("[\\w.@-]{1,64}");
  private static final Pattern LINE =
      Pattern.compile("(" + NAME + ") +(read|write|deploy|admin) +([0-9a-f]{64})");

  /** Who has a token, and what they may do. */
  public record Holder(String name, Access access) {
    public Holder {
      if (!NAME.matcher(name).matches()) {
        throw new IllegalArgumentException("name a token with up to 64 letters, digits and _.@-");
      }
    }
  }

  private final Map<String, Holder> byHash;

  private Tokens(Map<String, Holder> byHash) {
    this.byHash = byHash;
  }

  public static Tokens parse(String text) {
    Map<String, Holder> byHash = new LinkedHashMap<>();
    for (String line : text.lines().filter(line -> !line.isBlank()).toList()) {
      Matcher parts = LINE.matcher(line.strip());
      if (!parts.matches()) {
        throw new IllegalArgumentException("a line must be: NAME read|write|deploy|admin SHA256");
      }
      Access access = Access.valueOf(parts.group(2).toUpperCase(Locale.ROOT));
      byHash.put(parts.group(3), new Holder(parts.group(1), access));
    }
    if (byHash.isEmpty()) {
      // A file with no tokens was probably read while being copied. To accept it would lock
      // everyone out.
      throw new IllegalArgumentException("it lists no token");
    }
    return new Tokens(byHash);
  }

  /** The prefix lets a scanner recognise one that has leaked. */
  public static String newSecret() {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    return "leeway_" + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
  }

  public Optional<Holder> holderOf(String secret) {
    return Optional.ofNullable(byHash.get(hash(secret)));
  }

  public List<Holder> holders() {
    return List.copyOf(byHash.values());
  }

  public Tokens with(Holder holder, String secret) {
    if (holders().stream().anyMatch(other -> other.name().equals(holder.name()))) {
      throw new IllegalArgumentException(
          "a token is named " + holder.name() + " already: revoke it, or choose another name");
    }
    Map<String, Holder> more = new LinkedHashMap<>(byHash);
    more.put(hash(secret), holder);
    return new Tokens(more);
  }

  public Tokens without(String name) {
    Map<String, Holder> fewer = new LinkedHashMap<>(byHash);
    if (!fewer.values().removeIf(holder -> holder.name().equals(name))) {
      throw new IllegalArgumentException("no token is named " + name);
    }
    if (fewer.isEmpty()) {
      throw new IllegalArgumentException(name + " is the last token: make another first");
    }
    return new Tokens(fewer);
  }

  public String text() {
    return byHash.entrySet().stream()
        .map(e -> "%s %s %s\n".formatted(e.getValue().name(), e.getValue().access(), e.getKey()))
        .collect(joining());
  }

  private static String hash(String secret) {
    byte[] digest = Sha256.of(secret.getBytes(UTF_8));
    return HexFormat.of().formatHex(digest);
  }
}
