package io.leeway.daemon.otlp;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNSUPPORTED_TYPE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.leeway.daemon.input.HttpServers;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.time.Clock;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.zip.GZIPInputStream;

/** {@code POST /v1/metrics}, in protobuf or JSON, plain or gzipped. */
final class OtlpServer implements AutoCloseable {
  /** After it is unzipped. Parsed, a request can take forty times its size. */
  static final int MAX_REQUEST_BYTES = 2 << 20;

  private static final String PROTOBUF = "application/x-protobuf";
  private static final String JSON = "application/json";
  private static final String TEXT = "text/plain";

  /** More than one, so that a sender which stalls in mid-request holds up no other. */
  private static final int THREADS = 4;

  private final OtlpStreams streams;
  private final Connections connections = new Connections();
  private final HttpServer server;
  private final ExecutorService threads = Executors.newFixedThreadPool(THREADS);

  OtlpServer(InetSocketAddress listen, OtlpStreams streams) throws IOException {
    this.streams = streams;
    try {
      server = HttpServers.create(listen);
    } catch (BindException e) {
      throw new BindException("cannot listen for OTLP on " + listen + ": " + e.getMessage());
    }
    server.createContext("/v1/metrics", this::handle);
    server.setExecutor(threads);
    server.start();
  }

  InetSocketAddress address() {
    return server.getAddress();
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }

  private void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      String type = header(exchange, "Content-Type").split(";", 2)[0].strip();
      if (!exchange.getRequestMethod().equals("POST")) {
        reply(exchange, HTTP_BAD_METHOD, TEXT, "use POST");
      } else if (!type.equals(PROTOBUF) && !type.equals(JSON)) {
        if (mayHaveBody(exchange)) {
          streams.onRequestUnread(Unknown.MALFORMED, Clock.SYSTEM.monotonicUs());
        }
        reply(exchange, HTTP_UNSUPPORTED_TYPE, TEXT, "send " + PROTOBUF + " or " + JSON);
      } else {
        handleMetrics(exchange, type);
      }
    }
  }

  private void handleMetrics(HttpExchange exchange, String type) throws IOException {
    try {
      byte[] body = bodyOf(exchange);
      if (body.length > 0) {
        take(body, type, exchange);
      }
    } catch (RequestSize.TooLarge e) {
      streams.onRequestTooLarge(Clock.SYSTEM.monotonicUs());
      reply(
          exchange,
          HTTP_ENTITY_TOO_LARGE,
          TEXT,
          "send at most 2 MiB in one request, or fewer data points");
      return;
    } catch (IOException | RuntimeException e) {
      streams.onRequestUnread(Unknown.MALFORMED, Clock.SYSTEM.monotonicUs());
      reply(exchange, HTTP_BAD_REQUEST, TEXT, "this is not OTLP: " + e.getMessage());
      return;
    }
    // An ExportMetricsServiceResponse with no fields.
    reply(exchange, HTTP_OK, type, type.equals(JSON) ? "{}" : "");
  }

  /** One at a time, to bound memory. A request has the same fields as {@link MetricsData}. */
  private synchronized void take(byte[] body, String type, HttpExchange exchange)
      throws IOException {
    MetricsData data = type.equals(JSON) ? OtlpJson.parse(body) : parseProtobuf(body);
    long nowUs = Clock.SYSTEM.monotonicUs();
    InetSocketAddress sender = exchange.getRemoteAddress();
    streams.take(data, connections.numberOf(sender, nowUs), nowUs);
    if (header(exchange, "Connection").equalsIgnoreCase("close")) {
      connections.onClose(sender);
    }
  }

  private static MetricsData parseProtobuf(byte[] body) throws IOException {
    new RequestSize().countEncoded(body, MetricsData.getDescriptor());
    return DiscardUnknownFieldsParser.wrap(MetricsData.parser()).parseFrom(body);
  }

  private static boolean mayHaveBody(HttpExchange exchange) {
    try {
      return bodyOf(exchange).length > 0;
    } catch (IOException e) {
      return true;
    }
  }

  /** A body in an unknown encoding could pass for protobuf that has only unknown fields. */
  private static byte[] bodyOf(HttpExchange exchange) throws IOException {
    byte[] sent = readWithinLimit(exchange.getRequestBody());
    String encoding = header(exchange, "Content-Encoding");
    if (sent.length == 0 || encoding.isEmpty() || encoding.equalsIgnoreCase("identity")) {
      return sent;
    } else if (!encoding.equalsIgnoreCase("gzip")) {
      throw new IOException("it is neither plain nor gzipped");
    }
    try (InputStream unzipped = new GZIPInputStream(new ByteArrayInputStream(sent))) {
      return readWithinLimit(unzipped);
    }
  }

  private static byte[] readWithinLimit(InputStream in) throws IOException {
    byte[] bytes = in.readNBytes(MAX_REQUEST_BYTES + 1);
    if (bytes.length > MAX_REQUEST_BYTES) {
      throw new RequestSize.TooLarge();
    }
    return bytes;
  }

  private static String header(HttpExchange exchange, String name) {
    return Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst(name), "");
  }

  private static void reply(HttpExchange exchange, int status, String type, String text)
      throws IOException {
    byte[] body = text.getBytes(UTF_8);
    exchange.getResponseHeaders().set("Content-Type", type);
    exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
  }
}
