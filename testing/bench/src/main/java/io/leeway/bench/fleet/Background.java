package io.leeway.bench.fleet;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;

/** A task on a thread of its own, whose failure reaches whoever waits for it. */
public final class Background<T> implements AutoCloseable {
  /** Work with no result. */
  public interface Chore {
    void run() throws IOException, InterruptedException;
  }

  /** A lane is one of several numbered tasks. */
  public interface Lane {
    void run(int number) throws IOException, InterruptedException;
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

  /** Runs so many lanes side by side, and waits for them all. */
  public static void inLanes(String name, int lanes, Lane lane)
      throws IOException, InterruptedException {
    List<Background<?>> threads =
        IntStream.range(0, lanes)
            .<Background<?>>mapToObj(number -> run(name + "-" + number, () -> lane.run(number)))
            .toList();
    for (Background<?> thread : threads) {
      thread.await();
    }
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
