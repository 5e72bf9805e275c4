package io.leeway.cli.node;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.leeway.daemon.input.HttpServers;
import io.leeway.network.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Serves {@code GET /metrics} for an agent or a relay, in plain HTTP and to anyone. */
final class MetricsServer implements AutoCloseable {
  /** More than one, so that a client which stalls in mid-request holds up no other. */
  private static final int THREADS = 2;

  private static final long NO_BODY = -1;

  private final HttpServer server;
  private final ExecutorService threads =
      Executors.newFixedThreadPool(THREADS, MetricsServer::daemon);

  /** At each request, the writer fills a new page. */
  MetricsServer(InetSocketAddress listen, Consumer<MetricsPage> writer) throws IOException {
    try {
      server = HttpServers.create(listen);
    } catch (IOException e) {
      throw Addresses.cannotListen("metrics", listen, e);
    }
    server.createContext("/metrics", exchange -> reply(exchange, writer));
    server.setExecutor(threads);
    server.start();
  }

  /** Also serves {@code GET /ready}, which gives 200 while a test passes and 503 otherwise. */
  void serveReadiness(BooleanSupplier isReady) {
    server.createContext(
        "/ready",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(
                isReady.getAsBoolean() ? HTTP_OK : HTTP_UNAVAILABLE, NO_BODY);
          }
        });
  }

  InetSocketAddress address() {
    return server.getAddress();
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }

  private static void reply(HttpExchange exchange, Consumer<MetricsPage> writer)
      throws IOException {
    try (exchange) {
      MetricsPage page = new MetricsPage();
      writer.accept(page);
      byte[] body = page.toString().getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
      exchange.sendResponseHeaders(HTTP_OK, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static Thread daemon(Runnable task) {
    Thread thread = new Thread(task, "metrics");
    thread.setDaemon(true);
    return thread;
  }
}
