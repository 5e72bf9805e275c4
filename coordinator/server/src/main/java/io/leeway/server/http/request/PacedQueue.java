package io.leeway.server.http.request;

import io.leeway.protocol.time.Clock;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Leaves a shared thread alone after each piece of work, for a multiple of the time that the piece
 * took. A token thus gets about a tenth of the thread, and all tokens together half. Only the token
 * whose work it was waits for the longer rest. Use it on the API's loop.
 */
public final class PacedQueue {
  private static final int TOKEN_REST_PER_WORK = 9;

  /** Work this short holds nobody up, so thousands of ordinary puts follow each other closely. */
  private static final long FREE_US = 1_000;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** A result, and the processor time that it took. A pause of the thread is no token's doing. */
  public record Timed<T>(T value, long tookUs) {
    public static <T> Timed<T> of(Supplier<T> work) {
      long beganUs = threadTimeUs();
      T value = work.get();
      return new Timed<>(value, threadTimeUs() - beganUs);
    }

    /** Returns the number of some pieces of work, as one piece that earns the rests of them all. */
    public static Timed<Integer> together(List<? extends Timed<?>> pieces) {
      long chargedUs = pieces.stream().mapToLong(one -> Math.max(0, one.tookUs() - FREE_US)).sum();
      return new Timed<>(pieces.size(), FREE_US + chargedUs);
    }
  }

  private final FairQueue tokens;
  private final FairQueue thread;
  private final LongFunction<Future<?>> timer;

  /** The timer takes milliseconds. */
  public PacedQueue(Executor loop, Clock clock, LongFunction<Future<?>> timer) {
    this.tokens = FairQueue.ofEachToken(loop, clock);
    this.thread = new FairQueue(1, loop, clock);
    this.timer = timer;
  }

  /** Returns the processor time that the calling thread has had. */
  static long threadTimeUs() {
    return TimeUnit.NANOSECONDS.toMicros(THREADS.getCurrentThreadCpuTime());
  }

  /** The result does not wait for the rest that follows it. */
  public <T> Future<T> submit(String owner, long bodyBytes, Supplier<Future<Timed<T>>> work) {
    Promise<T> result = Promise.promise();
    tokens
        .submit(owner, bodyBytes, () -> workAndRest(owner, work, result))
        .onFailure(result::tryFail);
    return result.future();
  }

  /**
   * Like {@link #submit}, for work that has a slot of another queue until its result has been used.
   * It takes that slot only once its token's turn has come, so that one token's backlog keeps no
   * other from the slot.
   *
   * @param use must not wait for this queue, whose turns may be waiting for the slot
   */
  public <T, R> Future<R> submitWithSlot(
      String owner,
      long bodyBytes,
      FairQueue slots,
      Supplier<Future<Timed<T>>> work,
      Function<T, Future<R>> use) {
    Promise<R> result = Promise.promise();
    tokens
        .submit(
            owner,
            bodyBytes,
            () -> {
              Promise<Future<Void>> begun = Promise.promise();
              slots
                  .submit(
                      owner,
                      0,
                      () -> {
                        Promise<T> done = Promise.promise();
                        begun.complete(workAndRest(owner, work, done).onFailure(done::tryFail));
                        return done.future().compose(use);
                      })
                  .onSuccess(result::tryComplete)
                  .onFailure(result::tryFail)
                  .onFailure(begun::tryFail);
              return begun.future().compose(rested -> rested);
            })
        .onFailure(result::tryFail);
    return result.future();
  }

  private <T> Future<Void> workAndRest(
      String owner, Supplier<Future<Timed<T>>> work, Promise<T> result) {
    return thread
        .submit(
            owner,
            0,
            () ->
                work.get()
                    .andThen(done -> result.handle(done.map(Timed::value)))
                    .compose(timed -> rest(timed, 1).map(timed)))
        .compose(timed -> rest(timed, TOKEN_REST_PER_WORK - 1).mapEmpty());
  }

  private Future<?> rest(Timed<?> work, int multiple) {
    long durationMs = TimeUnit.MICROSECONDS.toMillis(multiple * (work.tookUs() - FREE_US));
    return durationMs <= 0 ? Future.succeededFuture() : timer.apply(durationMs);
  }
}
