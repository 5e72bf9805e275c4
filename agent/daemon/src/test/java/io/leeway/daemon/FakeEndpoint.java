package io.leeway.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Serves one page, which a test can change or break. */
public final class FakeEndpoint implements AutoCloseable {
  private enum Fault {
    NONE,
    ERROR,
    CUT_SHORT,
    HANG
  }

  private final HttpServer server;
  private volatile byte[] page = {};
  private volatile Runnable onRequest = () -> {};
  private volatile String lastTarget = "";
  private volatile Headers lastHeaders = new Headers();
  private volatile int status = 200;
  private final Map<String, String> headers = new ConcurrentHashMap<>();
  private volatile Fault fault = Fault.NONE;

  public FakeEndpoint() {
    try {
      server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    server.createContext(
        "/",
        exchange -> {
          lastTarget = exchange.getRequestURI().toString();
          lastHeaders = exchange.getRequestHeaders();
          onRequest.run();
          headers.forEach(exchange.getResponseHeaders()::set);
          if (fault != Fault.HANG) {
            byte[] body = page;
            exchange.sendResponseHeaders(
                fault == Fault.ERROR ? 500 : status,
                body.length + (fault == Fault.CUT_SHORT ? 9 : 0));
            exchange.getResponseBody().write(body);
            exchange.getResponseBody().flush();
            exchange.close();
          }
        });
    server.start();
  }

  public URI url() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/page");
  }

  public void serve(String text) {
    serve(text.getBytes(UTF_8));
  }

  public void serve(byte[] bytes) {
    page = bytes;
    fault = Fault.NONE;
  }

  public void onRequest(Runnable action) {
    onRequest = action;
  }

  /** Returns the path and the query of the last request. */
  public String lastTarget() {
    return lastTarget;
  }

  public String lastHeader(String name) {
    return String.join(",", lastHeaders.getOrDefault(name, List.of()));
  }

  public void addHeader(String name, String value) {
    headers.put(name, value);
  }

  public void redirect(int code, String location) {
    status = code;
    addHeader("Location", location);
  }

  public void fail() {
    fault = Fault.ERROR;
  }

  public void cutShort() {
    fault = Fault.CUT_SHORT;
  }

  public void hang() {
    fault = Fault.HANG;
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
