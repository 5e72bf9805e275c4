package io.leeway.client;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/**
 * A live feed of answers over one connection, which moves to another coordinator when it must. It
 * runs until it is closed, or its token is refused. Any thread may call, a listener included.
 */
public final class Watch implements AutoCloseable {
  private final LocalClock clock;
  private final ScheduledExecutorService scheduler;
  private final SerialExecutor executor;
  private final ListenerDispatcher dispatcher;
  private final Subscription subscription;
  private final Consumer<Watch> onClose;

  // Written under this object's lock, by whoever changes the watch.
  private volatile WatchedQueries wanted;
  private Set<String> removed = new HashSet<>();
  private boolean changePending;
  private boolean closed;

  /** When the earliest timer that is set will fire. Used only on the executor. */
  private long wakeUpUs = Long.MAX_VALUE;

  Watch(
      WatchedQueries selection,
      WatchListener listener,
      Transport transport,
      Coordinators coordinators,
      LatestAnswers latest,
      LocalClock clock,
      Consumer<Watch> onClose) {
    this.wanted = selection;
    this.clock = clock;
    this.onClose = onClose;
    this.scheduler = transport.scheduler();
    this.executor = new SerialExecutor(transport.listeners());
    this.dispatcher = new ListenerDispatcher(listener, () -> wanted, latest, clock);
    this.subscription =
        new Subscription(coordinators, clock, transport, this::runThenPoll, dispatcher, this::end);
  }

  /**
   * Starts watching a query, which need not exist yet. The others go on without a gap.
   *
   * @throws IllegalArgumentException if no query can have the id
   */
  public synchronized void add(String query) {
    if (!closed && !wanted.includes(query)) {
      wanted = wanted.with(query);
      changed();
    }
  }

  public synchronized void remove(String query) {
    if (!closed) {
      wanted = wanted.without(query);
      removed.add(query);
      changed();
    }
  }

  /** Ends the watch. A call to the listener that has already begun may still be running. */
  @Override
  public synchronized void close() {
    closed = true;
    wanted = WatchedQueries.NONE;
    changed();
    onClose.accept(this);
  }

  private void end(LeewayException why) {
    if (!wanted.equals(WatchedQueries.NONE)) {
      dispatcher.end(why);
      close();
    }
  }

  synchronized void changed() {
    if (!changePending) {
      changePending = true;
      runThenPoll(() -> dispatcher.forget(takeRemoved()));
    }
  }

  private synchronized Set<String> takeRemoved() {
    Set<String> taken = removed;
    removed = new HashSet<>();
    changePending = false;
    return taken;
  }

  /** All of a watch's work goes through here, so whatever a task makes due is seen to. */
  private void runThenPoll(Runnable task) {
    executor.execute(
        () -> {
          task.run();
          wakeUpBy(Math.min(dispatcher.poll(), subscription.poll(wanted)));
        });
  }

  /** Deadlines mostly move later, so a timer is left to fire early and not reset at each event. */
  private void wakeUpBy(long dueUs) {
    if (dueUs < wakeUpUs) {
      wakeUpUs = dueUs;
      scheduler.schedule(
          () -> runThenPoll(() -> wokenAt(dueUs)), dueUs - clock.nowUs(), MICROSECONDS);
    }
  }

  private void wokenAt(long dueUs) {
    if (wakeUpUs == dueUs) {
      wakeUpUs = Long.MAX_VALUE;
    }
  }
}
