package io.leeway.client;

import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/**
 * The threads behind clients: one that reads every socket, one for timers, and the {@link
 * SpareThreads}. All the clients of a process share them unless told otherwise, so an idle client
 * costs no thread.
 *
 * @param listeners runs the work of watches, and so their listeners
 */
record Transport(
    HttpClient http,
    ScheduledExecutorService scheduler,
    Executor listeners,
    Supplier<String> token) {
  /** A request that bears the token, if there is one. */
  HttpRequest.Builder newRequest() {
    String secret = token.get().strip();
    HttpRequest.Builder request = HttpRequest.newBuilder();
    return secret.isEmpty() ? request : request.header("Authorization", "Bearer " + secret);
  }

  static HttpClient httpWith(SSLContext tls) {
    return newHttp().sslContext(tls).build();
  }

  // HTTP/1.1 gives each stream its own connection. The socket thread only hands buffers on, so a
  // pool between it and the scheduler would add nothing but a hop.
  private static HttpClient.Builder newHttp() {
    return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).executor(Runnable::run);
  }

  static HttpClient sharedHttp() {
    return Shared.HTTP;
  }

  static ScheduledExecutorService sharedScheduler() {
    return Shared.SCHEDULER;
  }

  /** A few words on why an exchange failed; the JDK's own exceptions often have none. */
  static String describe(Throwable failure) {

    if (failure instanceof ConnectException) {
      return "cannot connect";
    }
    if (failure instanceof SSLException) {
      return "TLS failed, so check the authority's certificate and the host name: "
          + failure.getMessage();
    }
    Throwable cause = failure.getCause();
    return cause != null
        ? describe(cause)
        : Objects.requireNonNullElse(failure.getMessage(), "connection lost");
  }

  /** Made on first use. The threads are daemons, and so never keep a program running. */
  private static final class Shared {
    static final HttpClient HTTP = newHttp().build();

    static final ScheduledExecutorService SCHEDULER =
        Executors.newSingleThreadScheduledExecutor(SpareThreads::newDaemon);
  }
}
