package io.leeway.daemon.otlp;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.DiscardUnknownFieldsParser;
import io.leeway.protocol.time.Clock;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.io.Closer;
import org.jspecify.annotations.Nullable;

/** Answers {@code POST /v1/metrics}, in protobuf or JSON, plain or gzipped. */
final class OtlpHandler {
  /** After it is unzipped. Parsed, a request can take forty times its size. */
  static final int MAX_REQUEST_BYTES = 2 << 20;

  private static final int MAX_REQUEST_S = 10;

  /** More than one, so that a sender which stalls in mid-request holds up no other. */
  private static final int BODIES_AT_ONCE = 4;

  private static final Pattern INTERMEDIARY =
      Pattern.compile("collector|otelcol|alloy|grafana|telegraf|vector/|fluent");

  private static final Pattern PROXY_HEADER =
      Pattern.compile("(?i)via|forwarded|x-forwarded-.*|x-real-ip|x-envoy-.*|l5d-.*");

  private final OtlpReceiver receiver;
  private final Semaphore bodies = new Semaphore(BODIES_AT_ONCE, true);

  OtlpHandler(OtlpReceiver receiver) {
    this.receiver = receiver;
  }

  /** Answers a request, and closes its socket if the body takes too long. */
  ClassicHttpResponse handle(ClassicHttpRequest request, Connection connection, Closeable socket) {
    String type = header(request, "Content-Type").split(";", 2)[0].strip();
    OtlpReplies replies = new OtlpReplies(type);
    if (!request.getPath().startsWith("/v1/metrics")) {
      return replies.failure(HttpStatus.SC_NOT_FOUND, "send only metrics, to /v1/metrics");
    } else if (!request.getMethod().equals("POST")) {
      return replies.failure(HttpStatus.SC_METHOD_NOT_ALLOWED, "use POST");
    } else if (INTERMEDIARY.matcher(header(request, "User-Agent")).find()
        || Stream.of(request.getHeaders())
            .map(Header::getName)
            .anyMatch(PROXY_HEADER.asMatchPredicate())) {
      connection.onIntermediarySeen();
    }
    Arrival arrival = new Arrival(Clock.SYSTEM.monotonicUs(), Clock.SYSTEM.wallUs(), connection);
    bodies.acquireUninterruptibly();
    CompletableFuture<Closeable> overdue = new CompletableFuture<>();
    var unused =
        overdue.completeOnTimeout(socket, MAX_REQUEST_S, SECONDS).thenAccept(Closer::closeQuietly);
    try {
      return handleMetrics(request, replies, arrival);
    } finally {
      overdue.cancel(false);
      bodies.release();
    }
  }

  private ClassicHttpResponse handleMetrics(
      ClassicHttpRequest request, OtlpReplies replies, Arrival arrival) {
    try {
      byte[] body = bodyOf(request);
      if (!replies.isJson() && !replies.isProtobuf()) {
        if (body.length > 0) {
          receiver.onRequestLost(Refusal.UNREADABLE, arrival.atUs());
        }
        return replies.failure(
            HttpStatus.SC_UNSUPPORTED_MEDIA_TYPE, Refusal.UNREADABLE.about("the request"));
      }
      Receipt receipt = body.length == 0 ? new Receipt() : take(body, replies.isJson(), arrival);
      return receipt == null
          ? replies.failure(HttpStatus.SC_SERVICE_UNAVAILABLE, "the agent is starting")
          : replies.success(receipt);
    } catch (RequestSize.TooLarge e) {
      receiver.onRequestLost(Refusal.TOO_LARGE, arrival.atUs());
      return replies.failure(
          HttpStatus.SC_REQUEST_TOO_LONG, Refusal.TOO_LARGE.about("the request"));
    } catch (IOException | RuntimeException e) {
      receiver.onRequestLost(Refusal.UNREADABLE, Clock.SYSTEM.monotonicUs());
      return replies.failure(HttpStatus.SC_BAD_REQUEST, "this is not OTLP: " + e.getMessage());
    }
  }

  /** One at a time, to bound memory. A request has the same fields as {@link MetricsData}. */
  private synchronized @Nullable Receipt take(byte[] body, boolean isJson, Arrival arrival)
      throws IOException {
    return receiver.take(isJson ? OtlpJson.parse(body) : parseProtobuf(body), arrival);
  }

  private static MetricsData parseProtobuf(byte[] body) throws IOException {
    new RequestSize().countEncoded(body, MetricsData.getDescriptor());
    return DiscardUnknownFieldsParser.wrap(MetricsData.parser()).parseFrom(body);
  }

  /** A body in an unknown encoding could pass for protobuf that has only unknown fields. */
  private static byte[] bodyOf(ClassicHttpRequest request) throws IOException {
    byte[] sent =
        request.getEntity() == null
            ? new byte[0]
            : readWithinLimit(request.getEntity().getContent());
    String encoding = header(request, "Content-Encoding");
    if (sent.length == 0 || encoding.isEmpty() || encoding.equals("identity")) {
      return sent;
    } else if (!encoding.equals("gzip")) {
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

  /** Returns a header's value in lower case, or the empty string. */
  private static String header(ClassicHttpRequest request, String name) {
    Header header = request.getFirstHeader(name);
    return header == null ? "" : header.getValue().toLowerCase(Locale.ROOT);
  }
}
