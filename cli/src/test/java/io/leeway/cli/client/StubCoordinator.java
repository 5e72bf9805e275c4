package io.leeway.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.leeway.cli.Leeway;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Gives the replies that a test has prepared, and runs commands against itself. */
final class StubCoordinator implements AutoCloseable {
  record Run(int exit, String out, String err) {}

  record Reply(int status, String body) {}

  /** The body of each request, by its method and path. */
  final Map<String, String> received = new ConcurrentHashMap<>();

  /** The headers of the latest request. */
  volatile Headers headers = new Headers();

  /** Gives the sequence that each reply names. */
  volatile LongSupplier sequence = () -> 0;

  private final Map<String, Reply> replies = new ConcurrentHashMap<>();
  private volatile BiFunction<String, Reply, Reply> review = (request, prepared) -> prepared;
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  StubCoordinator() throws IOException {
    server.createContext("/", this::handle);
    server.start();
    reply("GET /v1/pages", 200, "{\"open\":{}}");
    reply("GET /v1/pending", 200, "{\"writes\":[]}");
    reply("PUT /v1/plan", 200, "{\"sequence\":1}");
  }

  /** Lets a test see each request, by its method and path, and change the prepared reply. */
  void review(BiFunction<String, Reply, Reply> reviewer) {
    review = reviewer;
  }

  void reply(String methodAndPath, int status, String body) {
    replies.put(methodAndPath, new Reply(status, body));
  }

  Run leeway(String... args) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    String address = "--server=127.0.0.1:" + server.getAddress().getPort();
    int exit =
        Leeway.commandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(Stream.concat(Stream.of(args), Stream.of(address)).toArray(String[]::new));
    return new Run(exit, out.toString(), err.toString());
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handle(HttpExchange exchange) throws IOException {
    String request = exchange.getRequestMethod() + " " + exchange.getRequestURI();
    received.put(request, new String(exchange.getRequestBody().readAllBytes(), UTF_8));
    headers = exchange.getRequestHeaders();
    Reply notFound = new Reply(404, "{\"error\":{\"code\":\"not_found\",\"message\":\"none\"}}");
    Reply reply =
        replies.getOrDefault(request, request.endsWith("/check") ? new Reply(200, "{}") : notFound);
    reply = review.apply(request, reply);
    exchange.getResponseHeaders().add("Leeway-Now-Us", "1100000");
    exchange.getResponseHeaders().add("Leeway-Sequence", Long.toString(sequence.getAsLong()));
    exchange.sendResponseHeaders(reply.status(), 0);
    exchange.getResponseBody().write(reply.body().getBytes(UTF_8));
    exchange.close();
  }
}
