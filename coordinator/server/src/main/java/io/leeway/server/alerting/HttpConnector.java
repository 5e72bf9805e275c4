package io.leeway.server.alerting;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.ProxyOptions;
import io.vertx.core.net.SocketAddress;
import io.vertx.core.net.impl.ConnectionBase;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Makes HTTP requests that can be called back, one at a time. After an ordinary close the kernel
 * goes on sending what has not arrived, for minutes. The JDK's client has no other way to close.
 */
final class HttpConnector implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** A request that has its connection. To close it before its reply resets that. */
  static final class Exchange implements AutoCloseable {
    private final HttpClientRequest request;
    private final long deadlineNs;
    private final CompletableFuture<byte[]> reply = new CompletableFuture<>();

    private Exchange(HttpClientRequest request, long deadlineNs) {
      this.request = request;
      this.deadlineNs = deadlineNs;
      request.exceptionHandler(reply::completeExceptionally);
      request
          .response()
          .compose(response -> response.body().map(body -> take(response.statusCode(), body)))
          .onFailure(reply::completeExceptionally);
    }

    void send() {
      request.end();
    }

    void sendJson(byte[] body) {
      request.putHeader("Content-Type", "application/json").end(Buffer.buffer(body));
    }

    /** Waits for at most so long, and returns whether {@link #reply} would wait no more. */
    boolean isOverWithin(Duration wait) throws InterruptedException {
      try {
        reply.get(wait.toNanos(), TimeUnit.NANOSECONDS);
        return true;
      } catch (ExecutionException failed) {
        return true;
      } catch (TimeoutException waiting) {
        return System.nanoTime() - deadlineNs >= 0;
      }
    }

    /** Whether its peer takes another connection within so long, as one that is only slow does. */
    boolean isPeerInReach(Duration wait) {
      var peer = ((ConnectionBase) request.connection()).channel().remoteAddress();
      try (Socket probe = new Socket(Proxy.NO_PROXY)) {
        if (peer != null) {
          probe.connect(peer, (int) wait.toMillis());
        }
        return probe.isConnected();
      } catch (IOException outOfReach) {
        return false;
      }
    }

    byte[] reply() throws IOException, InterruptedException {
      return await(reply, deadlineNs);
    }

    /** Netty's first context closes the socket at once. The others would wait to flush it. */
    @Override
    public void close() {
      if (!reply.isDone()) {
        var first = ((ConnectionBase) request.connection()).channel().pipeline().firstContext();
        if (first != null) {
          first.close().awaitUninterruptibly(TIMEOUT.toMillis());
        }
      }
    }

    private boolean take(int status, Buffer body) {
      return status == 200
          ? reply.complete(body.getBytes())
          : reply.completeExceptionally(
              new IOException("it replied %d: %.300s".formatted(status, body.toString(UTF_8))));
    }
  }

  private final Vertx vertx =
      Vertx.vertx(
          new VertxOptions()
              .setEventLoopPoolSize(1)
              .setWorkerPoolSize(1)
              .setInternalBlockingPoolSize(1)
              .setUseDaemonThread(true)
              .setFileSystemOptions(
                  new FileSystemOptions()
                      .setClassPathResolvingEnabled(false)
                      .setFileCachingEnabled(false)));
  private final HttpClient http;
  private final @Nullable String userInfo;

  HttpConnector(URI server) {
    boolean isAddress = server.getHost().matches("\\[.*|[0-9.]+");
    this.userInfo = server.getUserInfo();
    this.http =
        vertx.createHttpClient(
            new HttpClientOptions()
                .setSoLinger(0)
                .setForceSni(!isAddress)
                .setMaxHeaderSize(1 << 16)
                .setConnectTimeout((int) TIMEOUT.toMillis()));
  }

  /** Returns once there is a connection. Nothing of the request has been sent then. */
  Exchange open(HttpMethod method, URI url) throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    RequestOptions options = routeTo(url).setMethod(method).setConnectTimeout(TIMEOUT.toMillis());
    if (userInfo != null) {
      options.putHeader(
          "Authorization", "Basic " + Base64.getEncoder().encodeToString(userInfo.getBytes(UTF_8)));
    }
    CompletableFuture<Exchange> opened = new CompletableFuture<>();
    http.request(options)
        .map(request -> new Exchange(request, deadlineNs))
        .onFailure(opened::completeExceptionally)
        .onSuccess(
            exchange -> {
              if (!opened.complete(exchange)) {
                exchange.request.reset();
              }
            });
    try {
      return await(opened, deadlineNs);
    } finally {
      opened.cancel(false);
    }
  }

  @Override
  public void close() {
    vertx.close();
  }

  /** The host is found as by any Java program: through the JDK's proxy, or by its resolver. */
  private static RequestOptions routeTo(URI url) throws IOException {
    RequestOptions options = new RequestOptions().setAbsoluteURI(url.toString());
    Proxy proxy = ProxySelector.getDefault().select(url).get(0);
    if (proxy.type() == Proxy.Type.HTTP && proxy.address() instanceof InetSocketAddress address) {
      return options.setProxyOptions(
          new ProxyOptions().setHost(address.getHostString()).setPort(address.getPort()));
    }
    InetAddress host = InetAddress.getByName(url.getHost());
    String literal =
        host instanceof Inet6Address ? "[" + host.getHostAddress() + "]" : host.getHostAddress();
    return options.setServer(SocketAddress.inetSocketAddress(options.getPort(), literal));
  }

  private static <T> T await(CompletableFuture<T> pending, long deadlineNs)
      throws IOException, InterruptedException {
    try {
      return pending.get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getMessage(), e);
    } catch (TimeoutException e) {
      throw new IOException("it did not reply in " + TIMEOUT.toSeconds() + " s", e);
    }
  }
}
