package io.leeway.server.http.request;

import io.leeway.protocol.time.Clock;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Shares a scarce resource among tokens. Each token runs one job at a time, the tokens take turns,
 * and each has its own limit on what may wait. So a token that floods the queue delays and is
 * refused only its own requests. Use it on the API's loop.
 */
public final class FairQueue {
  /** Room for 256 ordinary requests, or two of the largest watches. */
  static final long MAX_BYTES_PER_OWNER = 16 << 20;

  /** What a request may hold apart from its body. */
  static final long REQUEST_BYTES = 64 << 10;

  /**
   * A request may pass several queues, and must have its reply before its connection is closed as
   * idle. By then its client has probably given up, so the work would also be wasted.
   */
  static final long MAX_WAIT_US = TimeUnit.SECONDS.toMicros(20);

  /** One owner's jobs. The bytes include those of the job that is running. */
  private static final class Backlog {
    final String owner;
    final Deque<Supplier<Future<?>>> jobs = new ArrayDeque<>();
    long bytes;

    Backlog(String owner) {
      this.owner = owner;
    }
  }

  private final Executor loop;
  private final Clock clock;
  private final Map<String, Backlog> byOwner = new HashMap<>();
  private final Deque<Backlog> awaitingTurn = new ArrayDeque<>();
  private int freeSlots;

  /** Runs the jobs of at most {@code slots} owners at once. */
  public FairQueue(int slots, Executor loop, Clock clock) {
    this.freeSlots = slots;
    this.loop = loop;
    this.clock = clock;
  }

  /** Returns a queue in which no token waits for another. */
  public static FairQueue ofEachToken(Executor loop, Clock clock) {
    return new FairQueue(Integer.MAX_VALUE, loop, clock);
  }

  public <T> Future<T> submit(ApiRequest request, Supplier<Future<T>> work) {
    return submit(request.owner(), request.bodyBytes(), work);
  }

  /** The work has its slot until its future completes. An owner's only job may be of any size. */
  public <T> Future<T> submit(String owner, long bodyBytes, Supplier<Future<T>> work) {
    long bytes = REQUEST_BYTES + bodyBytes;
    boolean isIdle = !byOwner.containsKey(owner);
    Backlog backlog = byOwner.computeIfAbsent(owner, Backlog::new);
    if (isIdle) {
      awaitingTurn.add(backlog);
    } else if (backlog.bytes > 0 && backlog.bytes + bytes > MAX_BYTES_PER_OWNER) {
      return Future.failedFuture(
          ApiException.unavailable("too many of this token's large requests are waiting"));
    }
    Promise<T> result = Promise.promise();
    backlog.bytes += bytes;
    long deadlineUs = clock.monotonicUs() + MAX_WAIT_US;
    // The bytes are released first, since the result may submit the same request's next step.
    backlog.jobs.add(
        () -> startBy(deadlineUs, work).andThen(done -> backlog.bytes -= bytes).andThen(result));
    startJobs();
    return result.future();
  }

  private <T> Future<T> startBy(long deadlineUs, Supplier<Future<T>> work) {
    if (clock.monotonicUs() > deadlineUs) {
      return Future.failedFuture(
          ApiException.unavailable("it waited too long behind other costly requests; retry"));
    }
    return Future.succeededFuture().compose(turn -> work.get());
  }

  private void startJobs() {
    while (freeSlots > 0 && !awaitingTurn.isEmpty()) {
      freeSlots--;
      Backlog backlog = awaitingTurn.remove();
      backlog.jobs.remove().get().onComplete(done -> loop.execute(() -> finish(backlog)));
    }
  }

  private void finish(Backlog backlog) {
    freeSlots++;
    if (backlog.jobs.isEmpty()) {
      byOwner.remove(backlog.owner);
    } else {
      awaitingTurn.add(backlog);
    }
    startJobs();
  }
}
