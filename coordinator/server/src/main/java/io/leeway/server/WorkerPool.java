package io.leeway.server;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.leeway.coordinator.evidence.Workers;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The threads that help a coordinator with its tasks. Each starts when it is first needed. The
 * caller takes tasks too, and waits only for those that a helper has begun, so a helper that gets
 * no processor holds nothing up.
 */
final class WorkerPool implements Workers, AutoCloseable {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static final class Batch implements Runnable {
    final List<Runnable> tasks;
    final long[] spentUs;
    final AtomicInteger taken = new AtomicInteger();
    final Semaphore ended = new Semaphore(0);
    final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    Batch(List<Runnable> tasks) {
      this.tasks = tasks;
      this.spentUs = new long[tasks.size()];
    }

    @Override
    public void run() {
      long beganNs = THREADS.getCurrentThreadCpuTime();
      for (int task; (task = taken.getAndIncrement()) < tasks.size(); ended.release()) {
        try {
          tasks.get(task).run();
        } catch (RuntimeException | Error e) {
          failure.compareAndSet(null, e);
        }
        long endedNs = THREADS.getCurrentThreadCpuTime();
        spentUs[task] = NANOSECONDS.toMicros(endedNs - beganNs);
        beganNs = endedNs;
      }
    }
  }

  private final int count;
  private final ExecutorService pool;

  WorkerPool(int count) {
    this.count = count;
    this.pool =
        Executors.newFixedThreadPool(Math.max(1, count), new DefaultThreadFactory("worker", true));
  }

  @Override
  public int count() {
    return count;
  }

  @Override
  public long[] runAll(List<Runnable> tasks, int helpers) {
    Batch batch = new Batch(tasks);
    for (int left = Math.min(Math.min(helpers, count), tasks.size() - 1); left > 0; left--) {
      pool.execute(batch);
    }
    batch.run();
    batch.ended.acquireUninterruptibly(tasks.size());

    Throwable failure = batch.failure.get();
    if (failure instanceof Error error) {
      throw error;
    } else if (failure instanceof RuntimeException exception) {
      throw exception;
    }
    return batch.spentUs;
  }

  @Override
  public void close() {
    pool.shutdown();
  }
}
