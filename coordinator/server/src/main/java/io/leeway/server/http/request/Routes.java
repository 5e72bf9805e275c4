package io.leeway.server.http.request;

import io.leeway.model.query.QuerySyntaxException;
import io.leeway.protocol.time.Clock;
import io.leeway.server.http.request.ApiException.Code;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.HttpException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The table of endpoints, and the one way in which a result or a failure becomes a response. */
public final class Routes {
  /** Marks a refusal that another coordinator would give too. */
  private static final String IS_SAME_EVERYWHERE = "is the same everywhere";

  private static final Logger LOG = LoggerFactory.getLogger(Routes.class);

  /** Lets a client judge expiry by the coordinator's clock rather than its own. */
  private static final String NOW_HEADER = "Leeway-Now-Us";

  /** Lets a client say which writes its next one follows. */
  private static final String SEQUENCE_HEADER = "Leeway-Sequence";

  /** About what the headers and the buffers of a reply that is waiting take. */
  private static final int REPLY_OVERHEAD_BYTES = 1_024;

  private static final int LARGE_PIECE_BYTES = 128 << 10;

  /**
   * A response that is ready to send.
   *
   * @param expiresUs from when a refusal is sent in its place
   */
  public record Reply(int status, String contentType, byte[] body, long expiresUs) {
    public Reply(int status, String contentType, byte[] body) {
      this(status, contentType, body, Long.MAX_VALUE);
    }

    public Reply expiringAt(long timeUs) {
      return new Reply(status, contentType, body, timeUs);
    }

    public static Reply json(Object value) {
      return json(200, value);
    }

    public static Reply json(int status, Object value) {
      return new Reply(status, "application/json", Json.write(value));
    }
  }

  record Refusal(Detail error) {
    record Detail(Code code, String message, @Nullable Integer column, @Nullable Boolean pending) {
      Detail(Code code, String message, @Nullable Integer column) {
        this(code, message, column, null);
      }
    }
  }

  private final Vertx vertx;
  private final @Nullable Authorizer authorizer;
  private final Connections connections;
  private final Router router;
  private final ApiClock clock;
  private final LongSupplier sequence;
  private final List<String> endpoints = new ArrayList<>();
  private final FairQueue workers;
  private final LoopShares loopShares = new LoopShares(Clock.SYSTEM, PacedQueue::threadTimeUs);
  private final RequestRates rates = new RequestRates(Clock.SYSTEM);
  private final Rewrites rewrites = new Rewrites(Clock.SYSTEM);
  private @Nullable LoopbackSites sites;
  private BooleanSupplier isAtFault = () -> false;

  public Routes(
      Vertx vertx,
      @Nullable Authorizer authorizer,
      Connections connections,
      FairQueue workers,
      ApiClock clock,
      LongSupplier sequence) {
    this.sequence = sequence;
    this.workers = workers;
    this.connections = connections;
    this.vertx = vertx;
    this.authorizer = authorizer;
    this.clock = clock;
    router = Router.router(vertx);
    refuseWith(Code.BAD_REQUEST, "the request is malformed; check the escapes in its URL");
    refuseWith(Code.NOT_FOUND, "there is no such endpoint; /v1/openapi.yaml lists them");
    refuseWith(Code.METHOD_NOT_ALLOWED, "use a method that /v1/openapi.yaml gives for this path");
  }

  /** Adds an endpoint that makes one reply. */
  public void add(HttpMethod method, String path, Function<ApiRequest, Future<Reply>> endpoint) {
    addStream(
        method,
        path,
        request ->
            endpoint
                .apply(request)
                .onSuccess(
                    reply -> send(request.context(), reply, sequenceFor(request.context()))));
  }

  /** Adds an endpoint that writes its own response, unless it fails before it begins. */
  public void addStream(HttpMethod method, String path, Function<ApiRequest, Future<?>> endpoint) {
    endpoints.add(method + " " + path);
    router
        .route(method, path)
        .handler(
            context ->
                Future.succeededFuture(context)
                    .map(asked -> admit(method, path, asked))
                    .compose(
                        request ->
                            inTurn(
                                request,
                                () -> {
                                  limitRewrites(request, method, path);
                                  return endpoint.apply(request).mapEmpty();
                                }))
                    .onFailure(failure -> refuse(context, failure)));
  }

  /** Adds an endpoint whose JSON is unpacked only as fast as its client reads it. */
  public void addLarge(
      HttpMethod method, String path, Function<ApiRequest, Future<PackedBody>> endpoint) {
    addStream(
        method, path, request -> endpoint.apply(request).compose(body -> send(request, body)));
  }

  /** Does work whose size grows with the cluster's on a worker, so that streams do not wait. */
  public <T> Future<T> offLoop(ApiRequest request, Callable<T> work) {
    return workers.submit(request, () -> vertx.executeBlocking(work, false));
  }

  /** Each as its method and path. */
  public List<String> endpoints() {
    return List.copyOf(endpoints);
  }

  /** Call it before any request is handled. */
  public void admitOnly(LoopbackSites local) {
    sites = local;
  }

  /** Has each reply end its connection while a test holds. */
  public void closeConnectionsWhile(BooleanSupplier test) {
    isAtFault = test;
  }

  public void handle(HttpServerRequest request) {
    router.handle(request);
  }

  private ApiRequest admit(HttpMethod method, String path, RoutingContext context) {
    if (method.equals(HttpMethod.GET)) {
      context.put(SEQUENCE_HEADER, sequence.getAsLong());
    }
    if (sites != null) {
      sites.check(context.request());
    }
    Caller caller =
        authorizer == null ? Caller.UNCHECKED : authorizer.admit(method, path, context.request());
    connections.identify(context.request().connection(), caller.owner());
    return new ApiRequest(context, caller, connections, loopShares);
  }

  private void limitRewrites(ApiRequest request, HttpMethod method, String path) {
    if (method.equals(HttpMethod.PUT) || method.equals(HttpMethod.DELETE)) {
      // An id that is too long is refused later, and must take no memory here.
      rewrites.require(request.owner(), "%s %.100s".formatted(path, request.pathPart("id")));
    }
  }

  private Future<Void> inTurn(ApiRequest request, Supplier<Future<Void>> endpoint) {
    long delayMs = TimeUnit.MICROSECONDS.toMillis(rates.delayUs(request.owner()));
    if (delayMs == 0) {
      return endpoint.get();
    }
    long unreadBytes = request.expectedBodyBytes();
    HttpServerRequest http = request.http().pause();
    connections.hold(http.connection(), unreadBytes);
    return vertx
        .timer(delayMs)
        .compose(
            turn -> {
              connections.release(http.connection(), unreadBytes);
              try {
                return endpoint.get();
              } finally {
                http.resume();
              }
            });
  }

  /** Answers a request that comes before the coordinator has any routes. */
  public static void refuseWhileStarting(HttpServerRequest request) {
    Refusal.Detail detail = explain(ApiException.unavailable("this coordinator is starting"));
    Reply reply = Reply.json(detail.code().httpStatus(), new Refusal(detail));
    request
        .response()
        .setStatusCode(reply.status())
        .putHeader(HttpHeaders.CONTENT_TYPE, reply.contentType())
        .end(Buffer.buffer(reply.body()));
  }

  private void refuseWith(Code code, String message) {
    router.errorHandler(
        code.httpStatus(), context -> refuse(context, new ApiException(code, message)));
  }

  /** Has a reply say when to try again, for an endpoint that words a refusal in its own way. */
  public static void passOnWait(ApiRequest request, Throwable failure) {
    passOnWait(request.context(), failure);
  }

  private static void passOnWait(RoutingContext context, Throwable failure) {
    if (failure instanceof ApiException known
        && known.retryAfterSeconds() > 0
        && !context.response().headWritten()) {
      context
          .response()
          .putHeader(HttpHeaders.RETRY_AFTER, Long.toString(known.retryAfterSeconds()));
      context.put(IS_SAME_EVERYWHERE, true);
    }
  }

  private void refuse(RoutingContext context, Throwable failure) {
    Refusal.Detail detail = explain(failure);
    long told = sequenceFor(context);
    context.put(IS_SAME_EVERYWHERE, detail.code() == Code.STALE_WRITE || detail.pending() != null);
    passOnWait(context, failure);
    if (detail.code() == Code.SEQUENCE_REQUIRED || detail.code() == Code.STALE_WRITE) {
      String advice = "; if you still want it, send it again with Leeway-After-Sequence: " + told;
      detail = new Refusal.Detail(detail.code(), detail.message() + advice, null);
    }
    send(context, Reply.json(detail.code().httpStatus(), new Refusal(detail)), told);
  }

  /**
   * A read is told the sequence from before it began, since a later one might include a write that
   * the reply does not show.
   */
  private long sequenceFor(RoutingContext context) {
    return context.get(SEQUENCE_HEADER, sequence.getAsLong());
  }

  /** The core's constructors check what they are given, in words meant for the user. */
  private static Refusal.Detail explain(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    if (failure instanceof ApiException refusal) {
      return new Refusal.Detail(refusal.code(), message, null, refusal.isPending() ? true : null);
    } else if (failure instanceof QuerySyntaxException syntax) {
      return new Refusal.Detail(Code.BAD_QUERY, message, syntax.column());
    } else if (failure instanceof IllegalArgumentException || failure instanceof HttpException) {
      return new Refusal.Detail(Code.BAD_REQUEST, message, null);
    }
    LOG.error("A request failed. Please report this bug.", failure);
    return new Refusal.Detail(Code.INTERNAL, "a bug; see the coordinator's log", null);
  }

  private Future<?> send(ApiRequest request, PackedBody body) {
    HttpServerResponse response = request.response();
    if (response.closed()) {
      return Future.succeededFuture();
    }
    InputStream text;
    try {
      text = body.open();
    } catch (IOException e) {
      return Future.failedFuture(e);
    }
    HttpConnection connection = request.http().connection();
    long bytes = body.packedBytes() + LARGE_PIECE_BYTES;
    connections.hold(connection, bytes);
    response
        .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
        .putHeader(HttpHeaders.CONTENT_LENGTH, Long.toString(body.plainBytes()))
        .putHeader(HttpHeaders.CACHE_CONTROL, "no-store")
        .putHeader(NOW_HEADER, Long.toString(clock.nowUs()))
        .putHeader(SEQUENCE_HEADER, Long.toString(sequenceFor(request.context())));
    Promise<Void> sent = Promise.promise();
    sendRest(response, text, sent);
    return sent.future()
        .onComplete(ended -> connections.release(connection, bytes))
        .recover(failure -> connection.close());
  }

  /** Each piece has a turn of its own on the loop, so that other clients do not wait. */
  private void sendRest(HttpServerResponse response, InputStream text, Promise<Void> sent) {
    try {
      byte[] piece = text.readNBytes(LARGE_PIECE_BYTES);
      if (piece.length < LARGE_PIECE_BYTES) {
        response.end(Buffer.buffer(piece)).onComplete(sent);
      } else {
        response
            .write(Buffer.buffer(piece))
            .onSuccess(written -> vertx.runOnContext(turn -> sendRest(response, text, sent)))
            .onFailure(sent::fail);
      }
    } catch (IOException | IllegalStateException e) {
      sent.fail(e);
    }
  }

  /** Judges a reply's expiry by the same reading of the clock with which it is stamped. */
  private void send(RoutingContext context, Reply reply, long told) {
    long nowUs = clock.nowUs();
    if (nowUs >= reply.expiresUs()) {
      refuse(context, ApiException.unavailable("the answer expired before it could be sent"));
      return;
    }
    HttpServerRequest request = context.request();
    HttpServerResponse response = request.response();
    if (!response.closed() && !response.headWritten()) {
      long bytes = reply.body().length + REPLY_OVERHEAD_BYTES;
      connections.hold(request.connection(), bytes);
      // A load balancer can give a client another coordinator only on a new connection.
      boolean isLast =
          isAtFault.getAsBoolean()
              || (reply.status() == Code.UNAVAILABLE.httpStatus()
                  && !context.get(IS_SAME_EVERYWHERE, false));
      if (isLast) {
        response.putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
      }
      response
          .setStatusCode(reply.status())
          .putHeader(HttpHeaders.CONTENT_TYPE, reply.contentType())
          .putHeader(HttpHeaders.CACHE_CONTROL, "no-store")
          .putHeader(NOW_HEADER, Long.toString(nowUs))
          .putHeader(SEQUENCE_HEADER, Long.toString(told))
          .end(Buffer.buffer(reply.body()))
          .onComplete(
              sent -> {
                connections.release(request.connection(), bytes);
                if (isLast) {
                  request.connection().close();
                }
              });
    }
  }
}
