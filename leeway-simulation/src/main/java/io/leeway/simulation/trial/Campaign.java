package io.leeway.simulation.trial;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Many trials, spread over threads. Each trial has one thread to itself. */
public final class Campaign {
  private Campaign() {}

  /**
   * Runs consecutive seeds, and returns their failures in order of seed.
   *
   * @param progress told how many have finished, after each and on any thread
   */
  public static List<Trial.Failure> run(
      long firstSeed, long seeds, int threads, LongConsumer progress) throws InterruptedException {
    AtomicLong begun = new AtomicLong();
    AtomicLong finished = new AtomicLong();
    SortedMap<Long, Trial.Failure> failures = new ConcurrentSkipListMap<>();
    Callable<Long> worker =
        () -> {
          for (long n = begun.getAndIncrement(); n < seeds; n = begun.getAndIncrement()) {
            Trial.run(firstSeed + n, null)
                .ifPresent(failure -> failures.put(failure.seed(), failure));
            progress.accept(finished.incrementAndGet());
          }
          return finished.get();
        };
    ExecutorService pool = Executors.newFixedThreadPool(threads);
    try {
      for (Future<Long> result : pool.invokeAll(Collections.nCopies(threads, worker))) {
        result.get();
      }
    } catch (ExecutionException e) {
      throw new IllegalStateException("a trial brought its thread down", e.getCause());
    } finally {
      pool.shutdownNow();
    }
    return List.copyOf(failures.values());
  }
}
