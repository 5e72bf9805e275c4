package io.leeway.catalog.zookeeper;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Named threads that do not keep a process alive. */
final class Threads {
  private static final Logger LOG = LoggerFactory.getLogger(Threads.class);

  private Threads() {}

  static Thread daemon(String name, Runnable body) {
    Thread thread = new Thread(body, name);
    thread.setDaemon(true);
    return thread;
  }

  /** One thread, which ignores the replies that still arrive after it has been shut down. */
  static ScheduledThreadPoolExecutor loop(String name) {
    ScheduledThreadPoolExecutor loop =
        new ScheduledThreadPoolExecutor(
            1, body -> daemon(name, body), new ThreadPoolExecutor.DiscardPolicy()) {
          /** The executor would keep a task's failure in a future that nobody has. */
          @Override
          public void execute(Runnable task) {
            super.execute(() -> runAndReport(task, this));
          }
        };
    loop.setRemoveOnCancelPolicy(true);
    return loop;
  }

  private static void runAndReport(Runnable task, ExecutorService loop) {
    try {
      task.run();
    } catch (RuntimeException e) {
      if (!loop.isShutdown()) {
        LOG.error("A task has failed on {}", Thread.currentThread().getName(), e);
      }
    }
  }
}
