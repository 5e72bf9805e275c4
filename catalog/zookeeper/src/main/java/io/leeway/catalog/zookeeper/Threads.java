package io.leeway.catalog.zookeeper;

import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;

/** Named threads that do not keep a process alive. */
final class Threads {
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
            1, body -> daemon(name, body), new ThreadPoolExecutor.DiscardPolicy());
    loop.setRemoveOnCancelPolicy(true);
    return loop;
  }
}
