package io.leeway.simulation.trial;

import java.util.Collections;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Many trials, spread over threads. Each trial has one thread to itself. */
public final class Campaign {
  private Campaign() {}

  /** Runs consecutive seeds on small clusters. */
  public static TrialResults run(
      long firstSeed, long seeds, int threads, Consumer<TrialResults> progress)
      throws InterruptedException {
    return run(firstSeed, seeds, ClusterSize.SMALL, Inputs.GAUGES, threads, progress);
  }

  /**
   * Runs consecutive seeds.
   *
   * @param progress told the results of each trial as it ends, on any thread
   */
  public static TrialResults run(
      long firstSeed,
      long seeds,
      ClusterSize size,
      Inputs inputs,
      int threads,
      Consumer<TrialResults> progress)
      throws InterruptedException {
    return run(firstSeed, seeds, size, inputs, Set.of(), threads, progress);
  }

  /** The same, with hardships. */
  public static TrialResults run(
      long firstSeed,
      long seeds,
      ClusterSize size,
      Inputs inputs,
      Set<Hardship> hardships,
      int threads,
      Consumer<TrialResults> progress)
      throws InterruptedException {
    AtomicLong begun = new AtomicLong();
    Callable<TrialResults> worker =
        () -> {
          TrialResults own = TrialResults.NONE;
          for (long n = begun.getAndIncrement(); n < seeds; n = begun.getAndIncrement()) {
            TrialResults trial = Trial.run(firstSeed + n, size, inputs, hardships, null);
            progress.accept(trial);
            own = own.plus(trial);
          }
          return own;
        };
    ExecutorService pool = Executors.newFixedThreadPool(threads);
    try {
      TrialResults all = TrialResults.NONE;
      for (Future<TrialResults> result : pool.invokeAll(Collections.nCopies(threads, worker))) {
        all = all.plus(result.get());
      }
      return all;
    } catch (ExecutionException e) {
      throw new IllegalStateException("a trial brought its thread down", e.getCause());
    } finally {
      pool.shutdownNow();
    }
  }
}
