package io.leeway.client;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs tasks one at a time and in order on a shared pool, so that a watch owns its state without
 * owning a thread. The queue stays short because each producer has one task in it at most: a stream
 * asks for more bytes only when the last are dealt with, and timers and changes are merged.
 */
final class SerialExecutor implements Executor {
  private final Executor pool;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger unfinished = new AtomicInteger();

  SerialExecutor(Executor pool) {
    this.pool = pool;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (unfinished.getAndIncrement() == 0) {
      pool.execute(this::runNext);
    }
  }

  private void runNext() {
    try {
      tasks.remove().run();
    } finally {
      if (unfinished.decrementAndGet() > 0) {
        pool.execute(this::runNext);
      }
    }
  }
}
