package io.leeway.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Fetches a document of HTTP service discovery. No message of this class holds a password. */
final class DiscoveryService {
  private static final int MAX_REDIRECTS = 10;

  private final HttpClient http = HttpClient.newHttpClient();
  private final Duration timeout;

  DiscoveryService(Duration timeout) {
    this.timeout = timeout;
  }

  static boolean isUrl(String place) {
    return place.contains("://");
  }

  /** Works on the text, since a password with an odd character can keep a URL from being parsed. */
  static String withoutPassword(String url) {
    return url.replaceFirst("(?s)://.*@", "://");
  }

  /** Follows redirects itself, since the JDK's client would take the password to any host. */
  byte[] fetch(String url) throws IOException, InterruptedException {
    try {
      URI first = URI.create(url);
      URI address = first;
      for (int redirects = 0; redirects <= MAX_REDIRECTS; redirects++) {
        HttpResponse<byte[]> response = send(requestFor(address, first));
        Optional<String> next = response.headers().firstValue("Location");
        if (response.statusCode() == HttpURLConnection.HTTP_OK) {
          return response.body();
        } else if (response.statusCode() / 100 != 3 || next.isEmpty()) {
          throw new IOException("HTTP " + response.statusCode());
        }
        address = address.resolve(next.get());
        if (isSecure(first) && !isSecure(address)) {
          throw new IOException("it redirects to an address without TLS");
        }
      }
      throw new IOException("it redirects more than " + MAX_REDIRECTS + " times");
    } catch (IllegalArgumentException quotesTheUrl) {
      throw new IOException("it is no valid http or https URL; escape any odd character with %");
    }
  }

  private static HttpRequest requestFor(URI address, URI first) {
    HttpRequest.Builder request = HttpRequest.newBuilder(address);
    if (first.getUserInfo() != null
        && Objects.equals(first.getHost(), address.getHost())
        && first.getPort() == address.getPort()) {
      String user = first.getUserInfo() + (first.getUserInfo().contains(":") ? "" : ":");
      request.header(
          "Authorization", "Basic " + Base64.getEncoder().encodeToString(user.getBytes(UTF_8)));
    }
    return request.header("Accept", "application/json").build();
  }

  private static boolean isSecure(URI address) {
    return "https".equalsIgnoreCase(address.getScheme());
  }

  /** A request's own timeout would stop counting at the headers, and miss a stalled body. */
  private HttpResponse<byte[]> send(HttpRequest request) throws IOException, InterruptedException {
    Future<HttpResponse<byte[]>> exchange =
        http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    try {
      return exchange.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      throw new IOException("no whole reply came in " + timeout.toSeconds() + " s", e);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } finally {
      exchange.cancel(true);
    }
  }
}
