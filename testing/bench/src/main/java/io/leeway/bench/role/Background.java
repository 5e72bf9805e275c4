package io.leeway.bench.role;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** A task on a thread of its own, whose failure reaches whoever waits for it. */
public final class Background<T> implements AutoCloseable {
  /** Work with no result. */
  public interface Chore {
    void run() throws IOException, InterruptedException;
  }

  private final String name;
  private final FutureTask<T> task;

  private Background(String name, Callable<T> work) {
    this.name = name;
    this.task = new FutureTask<>(work);
  }

  public static <T> Background<T> start(String name, Callable<T> work) {
    Background<T> background = new Background<>(name, work);
    Thread thread = new Thread(background.task, name);
    thread.setDaemon(true);
    thread.start();
    return background;
  }

  public static Background<?> run(String name, Chore task) {
    return start(
        name,
        () -> {
          task.run();
          return name;
        });
  }

  public boolean isDone() {
    return task.isDone();
  }

  public T await() throws IOException, InterruptedException {
    try {
      return task.get();
    } catch (ExecutionException e) {
      throw new IOException(name + " failed: " + e.getCause(), e.getCause());
    }
  }

  /** Interrupts the task if it is still running. */
  @Override
  public void close() {
    task.cancel(true);
  }
}
