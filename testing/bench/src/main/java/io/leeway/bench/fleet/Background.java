package io.leeway.bench.fleet;

import java.io.IOException;
import java.util.ArrayList;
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

  /** One of several numbered tasks, each of which makes some rows. */
  public interface Lane<R> {
    List<R> run(int number) throws InterruptedException;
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

  /** Runs so many lanes side by side, and returns the rows of them all. */
  public static <R> List<R> gather(String name, int lanes, Lane<R> lane)
      throws IOException, InterruptedException {
    List<Background<List<R>>> threads =
        IntStream.range(0, lanes)
            .mapToObj(number -> start(name + "-" + number, () -> lane.run(number)))
            .toList();
    List<R> rows = new ArrayList<>();
    for (Background<List<R>> thread : threads) {
      rows.addAll(thread.await());
    }
    return rows;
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
