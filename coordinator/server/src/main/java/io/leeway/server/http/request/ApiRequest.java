package io.leeway.server.http.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.protocol.datagram.Names;
import io.leeway.server.http.request.ApiException.Code;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One request, read strictly: whatever does not fit is refused with the reason. */
public final class ApiRequest {
  /** Room for the longest query, however it is escaped. */
  private static final int MAX_BODY_BYTES = 128 << 10;

  private static final int MIN_CHUNK_BYTES = 4 << 10;

  private final RoutingContext context;
  private final Caller caller;
  private final Connections connections;
  private final LoopShares loop;
  private @Nullable String idempotencyKey;
  private @Nullable Map<String, List<String>> parameters;
  private long bodyBytes;

  ApiRequest(RoutingContext context, Caller caller, Connections connections, LoopShares loop) {
    this.loop = loop;
    this.context = context;
    this.caller = caller;
    this.connections = connections;
  }

  /** Whose quota it draws on, or empty for nobody's. */
  public String owner() {
    return caller.owner();
  }

  /** How much of the body has been read. */
  public long bodyBytes() {
    return bodyBytes;
  }

  /** About the most of its body that is buffered while the request is paused. */
  long expectedBodyBytes() {
    boolean isChunked = header("Transfer-Encoding") != null;
    return isChunked ? MAX_BODY_BYTES : Math.min(wholeHeader("Content-Length", 0), MAX_BODY_BYTES);
  }

  /** Does work on the API's loop, and throws instead if the token has had its share of that. */
  public <T> T onLoop(Supplier<T> work) {
    return loop.spend(caller.owner(), work);
  }

  /** Throws if {@link #onLoop} would, which spares the work that would come before it. */
  public void requireShareOfLoop() {
    loop.check(caller.owner());
  }

  HttpServerRequest http() {
    return context.request();
  }

  public HttpServerResponse response() {
    return context.response();
  }

  /** Whether the token's share allows another {@link #write} now. */
  public boolean mayWrite() {
    return loop.mayStream(caller.owner());
  }

  /** Writes part of a streamed response, which counts as memory held until the client takes it. */
  public Future<Void> write(Buffer part) {
    HttpConnection connection = http().connection();
    int bytes = part.length();
    loop.onStreamed(caller.owner(), bytes);
    Future<Void> written = response().write(part);
    if (!written.isComplete()) {
      connections.hold(connection, bytes);
      written.onComplete(sent -> connections.release(connection, bytes));
    }
    return written;
  }

  /** The {@code :id} of the path, which names a thing of the given kind. */
  public String id(String kind) {
    String id = context.pathParam("id");
    Names.checkText(kind, id);
    return id;
  }

  public String pathPart(String name) {
    return context.pathParam(name);
  }

  @Nullable String header(String name) {
    return context.request().getHeader(name);
  }

  /** The client's, so that its retries count once; or else a new one, so that ours do. */
  public String idempotencyKey() {
    if (idempotencyKey == null) {
      idempotencyKey =
          Objects.requireNonNullElseGet(
              header("Idempotency-Key"), () -> UUID.randomUUID().toString());
    }
    return idempotencyKey;
  }

  /** Returns whether its token may register queries. */
  public boolean mayPut() {
    return caller.mayPut();
  }

  /** The sequence of the catalog's writes that the client last saw, if it says. */
  public OptionalLong sequenceSeen() {
    long given = wholeHeader("Leeway-After-Sequence", -1);
    return given < 0 ? OptionalLong.empty() : OptionalLong.of(given);
  }

  /** Returns whether the write is a step of a plan, which any later plan ends. */
  public boolean isPlanned() {
    return Boolean.parseBoolean(header("Leeway-Planned"));
  }

  RoutingContext context() {
    return context;
  }

  /** The name of the request's token, or empty in a cluster without security. */
  public String token() {
    return caller.token();
  }

  /** Refuses any parameter but these. */
  public ApiRequest allowing(String... names) {
    for (String name : allParameters().keySet()) {
      if (!List.of(names).contains(name)) {
        throw ApiException.badRequest(
            "there is no parameter \"%.100s\"; the parameters are %s"
                .formatted(name, List.of(names)));
      }
    }
    return this;
  }

  public String encodedParameters() {
    return Objects.requireNonNullElse(context.request().query(), "");
  }

  public List<String> parameters(String name) {
    return allParameters().getOrDefault(name, List.of());
  }

  public @Nullable String parameter(String name) {
    return parameters(name).stream().findFirst().orElse(null);
  }

  /** Vert.x would drop those beyond the 1,024th. The length of the request line limits them. */
  private Map<String, List<String>> allParameters() {
    if (parameters == null) {
      try {
        parameters =
            new QueryStringDecoder(encodedParameters(), UTF_8, false, Integer.MAX_VALUE)
                .parameters();
      } catch (IllegalArgumentException e) {
        throw ApiException.badRequest("the request is malformed; check the escapes in its URL");
      }
    }
    return parameters;
  }

  public boolean flag(String name) {
    return switch (Objects.requireNonNullElse(parameter(name), "false")) {
      case "true" -> true;
      case "false" -> false;
      default -> throw ApiException.badRequest("give " + name + " as true or false");
    };
  }

  public long whole(String name, long unlessGiven) {
    return parseWhole(name, parameter(name), unlessGiven);
  }

  public long wholeHeader(String name, long unlessGiven) {
    return parseWhole(name, header(name), unlessGiven);
  }

  public Future<Body> body(String... fields) {
    return text(MAX_BODY_BYTES).map(text -> new Body(text, List.of(fields)));
  }

  public Future<String> text(int maxBytes) {
    return chunks(maxBytes)
        .map(
            chunks -> {
              Buffer whole = Buffer.buffer((int) bodyBytes);
              chunks.forEach(whole::appendBuffer);
              return whole.toString();
            });
  }

  /** For a body that is too large to copy. */
  public Future<InputStream> stream(long maxBytes) {
    return chunks(maxBytes)
        .map(
            chunks -> {
              Iterator<Buffer> unread = chunks.iterator();
              return new SequenceInputStream(
                  new Enumeration<InputStream>() {
                    @Override
                    public boolean hasMoreElements() {
                      return unread.hasNext();
                    }

                    @Override
                    public InputStream nextElement() {
                      Buffer chunk = unread.next();
                      unread.remove();
                      return new ByteArrayInputStream(chunk.getBytes());
                    }
                  });
            });
  }

  /** For a body that grows with the catalog. The limit is on the memory that it takes. */
  public Future<PackedBody> packed(long maxBytes) {
    Promise<PackedBody> whole = Promise.promise();
    PackedBody body = new PackedBody();
    HttpConnection connection = context.request().connection();
    context
        .request()
        .handler(
            chunk -> {
              long before = body.packedBytes();
              if (before <= maxBytes) {
                body.write(chunk.getBytes(), 0, chunk.length());
                bodyBytes += chunk.length();
                connections.hold(connection, body.packedBytes() - before);
              } else {
                whole.tryFail(
                    new ApiException(
                        Code.TOO_LARGE,
                        "send a body of at most "
                            + maxBytes
                            + " bytes once compressed, or give the coordinator more heap"));
              }
            })
        .endHandler(
            end -> {
              connections.release(connection, body.packedBytes());
              whole.tryComplete(body);
            })
        .exceptionHandler(
            cause -> whole.tryFail(ApiException.badRequest("the body was cut short")));
    return whole.future();
  }

  /** Pays no heed to the content type, so that a plain {@code curl -d} works. */
  private Future<Deque<Buffer>> chunks(long maxBytes) {
    Promise<Deque<Buffer>> body = Promise.promise();
    Deque<Buffer> chunks = new ArrayDeque<>();
    HttpConnection connection = context.request().connection();
    context
        .request()
        .handler(
            chunk -> {
              if (bodyBytes + chunk.length() <= maxBytes) {
                append(chunks, chunk);
                bodyBytes += chunk.length();
                connections.hold(connection, chunk.length());
              } else {
                body.tryFail(
                    new ApiException(
                        Code.TOO_LARGE, "send a body of at most " + maxBytes + " bytes"));
              }
            })
        .endHandler(
            end -> {
              connections.release(connection, bodyBytes);
              body.tryComplete(chunks);
            })
        .exceptionHandler(cause -> body.tryFail(ApiException.badRequest("the body was cut short")));
    return body.future();
  }

  /** Joins small chunks, each of which would otherwise take more memory than is counted for it. */
  private static void append(Deque<Buffer> chunks, Buffer chunk) {
    if (chunks.isEmpty() || chunks.getLast().length() >= MIN_CHUNK_BYTES) {
      chunks.add(Buffer.buffer(chunk.length()));
    }
    chunks.getLast().appendBuffer(chunk);
  }

  private static long parseWhole(String name, @Nullable String text, long unlessGiven) {
    if (text == null) {
      return unlessGiven;
    }
    if (!text.matches("\\d{1,18}")) {
      throw ApiException.badRequest("give " + name + " as a whole number that is not negative");
    }
    return Long.parseLong(text);
  }
}
