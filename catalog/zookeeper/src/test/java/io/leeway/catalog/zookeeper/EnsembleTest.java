package io.leeway.catalog.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.locks.LockSupport;
import org.apache.zookeeper.data.Stat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EnsembleTest {
  /** A thread that waits for a future may run whatever depends on it. */
  @Test
  void noWorkOfTheLogsThreadDependsOnAReplyThatAnotherThreadAwaits() throws Exception {
    ScheduledExecutorService loop = Threads.loop("catalog-log");
    try {
      CompletableFuture<Stat> reply = new Ensemble(loop).call(Request.stat(Nodes.LOG));
      loop.submit(() -> {}).get();

      assertThat(reply.getNumberOfDependents()).isZero();
    } finally {
      loop.shutdownNow();
    }
  }

  /** The log's thread is held just after it has given the result, and the waiter runs meanwhile. */
  @Test
  void aCallIsClearedAwayOnTheLogsThreadThoughItsWaiterWakesFirst() throws Exception {
    WatchedLoop loop = new WatchedLoop();
    try {
      CompletableFuture<Stat> reply = new Ensemble(loop).call(Request.stat(Nodes.LOG));
      Thread logsThread = loop.submit(Thread::currentThread).get();
      Thread waiter = Threads.daemon("waiter", new FutureTask<>(reply::get));
      waiter.start();
      while (LockSupport.getBlocker(waiter) == null && waiter.isAlive()) {
        Thread.yield();
      }
      reply.whenComplete((stat, failure) -> runToItsEnd(waiter));

      loop.fireTimersNow();

      assertThat(reply).isCompletedExceptionally();
      assertThat(loop.getQueue()).isEmpty();
      assertThat(loop.cancellers).containsExactly(logsThread);
    } finally {
      loop.shutdownNow();
    }
  }

  private static void runToItsEnd(Thread waiter) {
    waiter.interrupt();
    while (waiter.isAlive()) {
      Thread.yield();
    }
  }

  /** Notes which threads cancel its timers, as a call does when it is cleared away. */
  private static final class WatchedLoop extends ScheduledThreadPoolExecutor {
    final Set<Thread> cancellers = ConcurrentHashMap.newKeySet();

    WatchedLoop() {
      super(1);
      setRemoveOnCancelPolicy(true);
    }

    @Override
    public boolean remove(Runnable timer) {
      cancellers.add(Thread.currentThread());
      return super.remove(timer);
    }

    void fireTimersNow() throws InterruptedException, ExecutionException {
      submit(() -> List.copyOf(getQueue()).forEach(Runnable::run)).get();
    }
  }
}
