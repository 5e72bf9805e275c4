package io.leeway.server.http.request;

import io.leeway.security.Access;
import io.leeway.security.Tokens;
import io.leeway.server.http.request.ApiException.Code;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Supplier;

/** Lets a request in if its token has the role that its endpoint needs. */
public final class Authorizer {
  public static final long SWEEP_MS = 1_000;

  private static final String BEARER = "Bearer ";

  /** The owner of requests that need no token. */
  static final String ANONYMOUS = "(anonymous)";

  /** A load balancer's checks and the console's own files, which tell nothing of the fleet. */
  private static final Set<String> PUBLIC = Set.of("/healthz", "/readyz", "/");

  /** These take a body, and change nothing. So does all of Prometheus's API. */
  private static final Set<String> READS_BY_POST =
      Set.of("/v1/watch", "/v1/explain", "/v1/ask", "/v1/queries/:id/check");

  private final Supplier<Tokens> tokens;

  /** The token last shown on each connection. A watch shows it once and may go on for months. */
  private final Map<HttpConnection, String> shown =
      Collections.synchronizedMap(new WeakHashMap<>());

  private Tokens sweptFor;

  public Authorizer(Supplier<Tokens> tokens) {
    this.tokens = tokens;
    this.sweptFor = tokens.get();
  }

  /**
   * Throws unless the request may go on.
   *
   * @param path the endpoint's own pattern, and not what the client wrote
   */
  Caller admit(HttpMethod method, String path, HttpServerRequest request) {
    if (PUBLIC.contains(path) || path.startsWith("/console/")) {
      return new Caller("", ANONYMOUS, false);
    }
    String header = request.getHeader(HttpHeaders.AUTHORIZATION);
    if (header == null || !header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw unauthenticated(request, "send a token, as the header Authorization: Bearer TOKEN");
    }
    String secret = header.substring(BEARER.length()).strip();
    Tokens.Holder holder =
        tokens
            .get()
            .holderOf(secret)
            .orElseThrow(() -> unauthenticated(request, "this token is unknown, or was revoked"));
    Access needed = neededFor(method, path);
    if (!holder.access().includes(needed)) {
      throw new ApiException(
          Code.FORBIDDEN,
          "this needs a token with the role %s, and %s has %s"
              .formatted(needed, holder.name(), holder.access()));
    }
    shown.put(request.connection(), secret);
    return new Caller(
        holder.name(),
        holder.access().includes(Access.ADMIN) ? "" : holder.name(),
        holder.access().includes(Access.WRITE));
  }

  /** Closes the connections whose token has been revoked. */
  public void sweep() {
    Tokens current = tokens.get();
    if (current != sweptFor) {
      sweptFor = current;
      synchronized (shown) {
        shown.forEach(
            (connection, secret) -> {
              if (current.holderOf(secret).isEmpty()) {
                connection.close();
              }
            });
      }
    }
  }

  /** An endpoint that is not known to be harmless is for administrators. */
  private static Access neededFor(HttpMethod method, String path) {
    boolean readsByPost = READS_BY_POST.contains(path) || path.startsWith("/api/v1/");
    if (method.equals(HttpMethod.GET) || (method.equals(HttpMethod.POST) && readsByPost)) {
      return Access.READ;
    }
    return switch (path) {
      case "/v1/queries/:id", "/v1/plan" -> Access.WRITE;
      case "/v1/maintenance/:id", "/v1/maintenance/:id/until" -> Access.DEPLOY;
      default -> Access.ADMIN;
    };
  }

  private static ApiException unauthenticated(HttpServerRequest request, String message) {
    request.response().putHeader("WWW-Authenticate", "Bearer");
    return new ApiException(Code.UNAUTHENTICATED, message);
  }
}
