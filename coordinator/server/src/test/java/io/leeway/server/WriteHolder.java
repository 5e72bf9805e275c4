package io.leeway.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/** Plays a coordinator that answers every read, and pauses on a write. */
final class WriteHolder implements AutoCloseable {
  private final HttpServer server;
  private final AtomicReference<byte[]> firstWrite = new AtomicReference<>();

  WriteHolder() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handle);
    server.start();
  }

  URI address() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  /** Returns the first write that arrived whole, as a request that can be sent again. */
  Optional<byte[]> firstWrite() {
    return Optional.ofNullable(firstWrite.get());
  }

  private void handle(HttpExchange exchange) throws IOException {
    if (exchange.getRequestMethod().equals("GET")) {
      exchange.getResponseHeaders().add("Leeway-Now-Us", "1");
      exchange.sendResponseHeaders(200, 2);
      exchange.getResponseBody().write("{}".getBytes(UTF_8));
      exchange.close();
    } else {
      firstWrite.compareAndSet(null, textOf(exchange).getBytes(UTF_8));
    }
  }

  private static String textOf(HttpExchange exchange) throws IOException {
    StringBuilder text = new StringBuilder();
    text.append("%s %s HTTP/1.1".formatted(exchange.getRequestMethod(), exchange.getRequestURI()));
    exchange
        .getRequestHeaders()
        .forEach((name, values) -> text.append("\r\n" + name + ": " + String.join(", ", values)));
    return text + "\r\n\r\n" + new String(exchange.getRequestBody().readAllBytes(), UTF_8);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
