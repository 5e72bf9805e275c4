package io.leeway.server.http.request;

import io.netty.util.NetUtil;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Locale;

/**
 * Guards an API whose only defence is that it listens on loopback. A web page can make a browser on
 * the same machine send requests there, but they name the page's site as their host or origin.
 */
public final class LoopbackSites {
  private final String ownName;

  public LoopbackSites(InetSocketAddress listening) {
    this.ownName = listening.getHostString().toLowerCase(Locale.ROOT);
  }

  /** Throws if the request names a site that is not on this machine. */
  void check(HttpServerRequest request) {
    if (!request.headers().getAll(HttpHeaders.HOST).stream().allMatch(this::isLocal)
        || !request.headers().getAll(HttpHeaders.ORIGIN).stream()
            .allMatch(origin -> isLocal(origin.replaceFirst("^https?://", "")))) {
      throw new ApiException(
          ApiException.Code.FORBIDDEN,
          "security is off, so the Host and any Origin must be localhost or a loopback address");
    }
  }

  private boolean isLocal(String authority) {
    String host = authority.replaceFirst(":\\d+$", "").toLowerCase(Locale.ROOT);
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal == null
        ? host.equals("localhost") || host.equals(ownName)
        : literal.isLoopbackAddress();
  }
}
