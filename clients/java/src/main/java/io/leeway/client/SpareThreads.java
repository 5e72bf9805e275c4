package io.leeway.client;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;

/**
 * Runs whatever may block, such as a listener or the look-up of a name, where it holds up nothing
 * else. A thread is started when all are busy, and ends after a minute of idleness.
 */
final class SpareThreads {
  private static final Executor POOL = Executors.newCachedThreadPool(SpareThreads::newDaemon);

  private SpareThreads() {}

  static Thread newDaemon(Runnable task) {
    Thread thread = new Thread(task, "leeway-client");
    thread.setDaemon(true);
    return thread;
  }

  /** Runs each task on a spare thread, or on the fallback if the process can start no more. */
  static Executor orElse(Executor fallback) {
    return task -> {
      if (!tryRun(task)) {
        fallback.execute(task);
      }
    };
  }

  /**
   * Returns at once, unlike {@link HttpClient#sendAsync}, which may look up the host's name on its
   * caller's thread. Cancelling the result cancels the exchange.
   */
  static <T> CompletableFuture<HttpResponse<T>> send(
      HttpClient http, Supplier<HttpRequest> request, HttpResponse.BodyHandler<T> body) {
    CompletableFuture<HttpResponse<T>> result = new CompletableFuture<>();
    return start(() -> exchange(() -> http.sendAsync(request.get(), body), result), result);
  }

  /**
   * Like {@link #send}, but it keeps a thread until the reply has come. The JDK hands over the
   * reply of {@code sendAsync} on the common pool, whose threads may all be waiting for replies.
   */
  static <T> CompletableFuture<HttpResponse<T>> sendOnOwnThread(
      HttpClient http, HttpRequest request, HttpResponse.BodyHandler<T> body) {
    CompletableFuture<HttpResponse<T>> result = new CompletableFuture<>();
    FutureTask<Boolean> exchange =
        new FutureTask<>(
            () -> {
              try {
                return result.complete(http.send(request, body));
              } catch (IOException | RuntimeException e) {
                return result.completeExceptionally(e);
              }
            });
    result.whenComplete((value, failure) -> exchange.cancel(result.isCancelled()));
    return start(exchange, result);
  }

  private static <T> CompletableFuture<T> start(Runnable exchange, CompletableFuture<T> result) {
    if (!tryRun(exchange)) {
      result.completeExceptionally(new IllegalStateException("cannot start a thread"));
    }
    return result;
  }

  private static <T> void exchange(
      Supplier<CompletableFuture<T>> start, CompletableFuture<T> result) {
    try {
      CompletableFuture<T> exchange = start.get();
      result.whenComplete((value, failure) -> exchange.cancel(true));
      exchange.whenComplete(
          (value, failure) -> {
            if (failure == null) {
              result.complete(value);
            } else {
              result.completeExceptionally(failure);
            }
          });
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
    }
  }

  private static boolean tryRun(Runnable task) {
    try {
      POOL.execute(task);
      return true;
    } catch (OutOfMemoryError noThread) {
      return false;
    }
  }
}
