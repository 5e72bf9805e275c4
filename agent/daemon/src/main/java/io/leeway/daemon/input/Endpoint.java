package io.leeway.daemon.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Where a page is, and what it takes to be let in.
 *
 * @param timeout the longest that one read may take
 * @param authorities what an HTTPS server is checked against, in place of the JDK's list
 */
public record Endpoint(
    URI url, Duration timeout, @Nullable Login login, @Nullable Authorities authorities) {
  /** Prometheus, too, waits ten seconds. */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

  private static final Pattern PLAIN_PARAMETER = Pattern.compile("(module|target)=[\\w.:/-]*");

  /** Makes sockets that trust certain certificate authorities. */
  public interface Authorities {
    SSLSocketFactory sockets() throws IOException;
  }

  /**
   * A secret that is kept in a file. The file is read for each request, so it can be replaced.
   *
   * @param username whose password the secret is, or null if it is a bearer token
   */
  public record Login(@Nullable String username, Path secretFile) {
    String authorization() throws IOException {
      String secret;
      try {
        secret = Files.readString(secretFile).strip();
      } catch (IOException e) {
        throw new IOException("cannot read its secret: " + e, e);
      }
      // The JDK would refuse such a header with a message that quotes it.
      if (secret.isEmpty() || secret.chars().anyMatch(Character::isISOControl)) {
        throw new IOException(secretFile + " must hold one line");
      }
      return username == null
          ? "Bearer " + secret
          : "Basic "
              + Base64.getEncoder().encodeToString((username + ":" + secret).getBytes(UTF_8));
    }
  }

  public static Endpoint of(URI url) {
    return new Endpoint(url, DEFAULT_TIMEOUT, null, null);
  }

  /**
   * Returns the URL without the values of its parameters, which may be secret, but for a probe's
   * plain target and module.
   */
  String publicUrl() {
    String[] parts = url.toString().split("\\?", 2);
    return parts.length == 1
        ? parts[0]
        : Stream.of(parts[1].split("&", -1))
            .map(
                one ->
                    PLAIN_PARAMETER.matcher(one).matches()
                        ? one
                        : one.substring(0, one.indexOf('=') + 1) + "...")
            .collect(Collectors.joining("&", parts[0] + "?", ""));
  }

  Endpoint at(URI other) {
    return new Endpoint(other, timeout, login, authorities);
  }
}
