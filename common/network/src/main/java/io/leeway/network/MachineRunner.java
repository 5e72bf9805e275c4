package io.leeway.network;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.StateMachine;
import io.netty.channel.IoEventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one machine on an event loop: hands it events, polls it once after each batch of them, and
 * polls it again when it asked to be.
 *
 * <p>A loop reads all of its ready sockets and then runs its tasks. A poll is a task, so a batch is
 * whatever one such turn brings.
 */
public final class MachineRunner implements Executor {
  private static final long LONGEST_SLEEP_US = 10_000_000;

  /** A timer that is early by no more than this is left, since due times jitter. */
  private static final long TIMER_SLACK_US = 500;

  /** Limits a turn. Netty alone would run tasks for up to a second before reading sockets again. */
  private static final long EVENTS_PER_TURN_US = 50_000;

  private final IoEventLoop loop;
  private final Consumer<Throwable> onBug;

  // The rest belongs to the loop.

  /** Events from other threads, each of which limits how many it has waiting. */
  private final Queue<Runnable> inbox = new ArrayDeque<>();

  private long spentOnInboxUs;
  private @Nullable StateMachine machine;
  private @Nullable Future<?> timer;
  private long timerDueUs = Long.MAX_VALUE;
  private boolean pollQueued;
  private boolean stopped;

  MachineRunner(IoEventLoop loop, Consumer<Throwable> onBug) {
    this.loop = loop;
    this.onBug = onBug;
  }

  /** Runs a step of setting up or taking down on the loop, and waits for it. */
  public <T> T call(Supplier<T> step) {
    return loop.submit(step::get).syncUninterruptibly().getNow();
  }

  /** Begins to poll. Call it on the loop. */
  public void start(StateMachine started) {
    machine = started;
    queuePoll();
  }

  /** Hands the machine an event from any thread. After {@link #stop} it is dropped. */
  @Override
  public void execute(Runnable event) {
    onLoop(
        () -> {
          inbox.add(event);
          workOnInbox();
        });
  }

  /** Hands over a short and rare event ahead of those that wait, and outside the turn's limit. */
  public void executeFirst(Runnable event) {
    onLoop(() -> deliver(event));
  }

  private void onLoop(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException e) {
      // The loop has been shut down, and the machine with it.
    }
  }

  /** Stops the machine as a crash would, and then closes its sockets on the loop. */
  public void stop(Runnable closeSockets) {
    if (!loop.isShuttingDown()) {
      call(
          () -> {
            stopped = true;
            closeSockets.run();
            return this;
          });
    }
  }

  IoEventLoop loop() {
    return loop;
  }

  /** Hands over an event at once. Only for the loop's own handlers, never from inside a machine. */
  void deliver(Runnable event) {
    guard(event);
    queuePoll();
  }

  /**
   * What does not fit this turn is left until the sockets have been read and the machine polled.
   */
  private void workOnInbox() {
    while (!inbox.isEmpty() && (stopped || spentOnInboxUs < EVENTS_PER_TURN_US)) {
      long beganAtUs = Clock.SYSTEM.monotonicUs();
      deliver(inbox.remove());
      spentOnInboxUs += Clock.SYSTEM.monotonicUs() - beganAtUs;
    }
  }

  /**
   * Scheduling with no delay, unlike executing, never adds to the tasks that are being run. So
   * there is a turn of reading between any two polls, and a machine that has been busy or paused
   * receives the waiting heartbeats before it checks for silent peers.
   */
  private void queuePoll() {
    if (!pollQueued && !stopped) {
      pollQueued = true;
      loop.schedule(() -> guard(this::poll), 0, MICROSECONDS);
    }
  }

  private void poll() {
    long dueUs = machine == null ? Long.MAX_VALUE : machine.poll();
    pollQueued = false;
    setTimer(dueUs);
    spentOnInboxUs = 0;
    workOnInbox();
  }

  /** The timer is put off too, since that costs far less than waking for nothing. */
  private void setTimer(long dueUs) {
    long nowUs = Clock.SYSTEM.monotonicUs();
    long wakeAtUs = Math.max(nowUs, Math.min(dueUs, nowUs + LONGEST_SLEEP_US));
    if (timerDueUs <= wakeAtUs && wakeAtUs - TIMER_SLACK_US <= timerDueUs) {
      return;
    } else if (timer != null) {
      timer.cancel(false);
    }
    timerDueUs = wakeAtUs;
    timer = loop.schedule(this::onTimer, timerDueUs - nowUs, MICROSECONDS);
  }

  private void onTimer() {
    timerDueUs = Long.MAX_VALUE;
    queuePoll();
  }

  private void guard(Runnable step) {
    if (stopped) {
      return;
    }
    try {
      step.run();
    } catch (RuntimeException | Error bug) {
      stopped = true;
      onBug.accept(bug);
    }
  }
}
