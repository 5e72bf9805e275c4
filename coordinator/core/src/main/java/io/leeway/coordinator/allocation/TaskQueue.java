package io.leeway.coordinator.allocation;

import io.leeway.coordinator.failure.FailureListener;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * A plan cut into pieces of a few milliseconds, so that its coordinator can acknowledge writes,
 * pass on spikes and send heartbeats in between. What a task adds is done before the tasks after
 * it, so the code that adds them reads in the order in which it runs.
 *
 * <p>A task that throws is left out. An incomplete plan costs reports and probes, and cannot make
 * an answer wrong.
 */
final class TaskQueue {
  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private final Deque<Runnable> added = new ArrayDeque<>();

  private final FailureListener failures;

  TaskQueue(FailureListener failures) {
    this.failures = failures;
  }

  void then(Runnable task) {
    added.add(() -> attempt(task));
  }

  <T> void forEach(List<T> items, int atOnce, Consumer<T> action) {
    forSome(items, atOnce, some -> attemptEach(some, action));
  }

  <T> void forSome(List<T> items, int atOnce, Consumer<List<T>> action) {
    for (int from = 0; from < items.size(); from += atOnce) {
      List<T> some = items.subList(from, Math.min(items.size(), from + atOnce));
      then(() -> action.accept(some));
    }
  }

  /** Acts on all the items now, and leaves out any for which that throws. */
  <T> void attemptEach(List<T> items, Consumer<T> action) {
    items.forEach(item -> attempt(() -> action.accept(item)));
  }

  boolean isEmpty() {
    return waiting.isEmpty() && added.isEmpty();
  }

  void doNext() {
    while (!added.isEmpty()) {
      waiting.addFirst(added.removeLast());
    }
    waiting.remove().run();
  }

  void attempt(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      failures.onFailure("planning filters", e);
    }
  }
}
