package io.leeway.daemon.input;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Properties;

/**
 * Makes the JDK's HTTP servers. They take their settings only from system properties, which the
 * first of them reads for the whole process.
 */
public final class HttpServers {
  private static final Duration MAX_REQUEST = Duration.ofSeconds(10);

  private HttpServers() {}

  /** Returns a server that is bound, and is yet to be started. */
  public static HttpServer create(InetSocketAddress listen) throws IOException {
    Properties system = System.getProperties();
    system.putIfAbsent("sun.net.httpserver.maxReqTime", Long.toString(MAX_REQUEST.toSeconds()));
    return HttpServer.create(listen, 0);
  }
}
