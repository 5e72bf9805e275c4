package io.leeway.simulation.world;

import io.leeway.protocol.time.StateMachine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One life of a process: it hands a state machine its events, and polls it as {@link StateMachine}
 * asks. Whatever was addressed to a program dies with it, and never reaches its successor.
 */
final class SimulatedProcess {
  private static final long NEVER = Long.MAX_VALUE;

  /** Events this close together are one batch, and share a poll. */
  private static final long BATCH_US = 50;

  /** A machine that asks to be polled at once this many times in a row is spinning. */
  private static final int MAX_IDLE_POLLS = 1_000;

  private final Host host;
  private final Timeline timeline;
  private final Deque<Runnable> backlog = new ArrayDeque<>(0);
  private final Set<Socket> sockets = new LinkedHashSet<>();
  private StateMachine machine = () -> NEVER;
  private boolean alive = true;
  private int pauses;
  private long pausedAtUs;
  private long endedUs = NEVER;
  private boolean batchOpen;
  private long wantedAtUs = NEVER;
  private long timerAtUs = NEVER;
  private int idlePolls;

  /** A process whose work is charged takes one thing at a time from here, polls included. */
  private final Deque<Runnable> turns = new ArrayDeque<>(0);

  private boolean isWorking;
  private boolean isPollQueued;
  private long arrivedAtUs = NEVER;

  /** The process's further threads, which are run as it is. */
  private final List<SimulatedProcess> threads = new ArrayList<>(0);

  private final Processor processor;
  private Consumer<Runnable> runner;

  SimulatedProcess(Host host, Timeline timeline) {
    this(host, timeline, host.processor(), host::run);
  }

  private SimulatedProcess(
      Host host, Timeline timeline, Processor processor, Consumer<Runnable> runner) {
    this.host = host;
    this.timeline = timeline;
    this.processor = processor;
    this.runner = runner;
  }

  /** Returns a further thread, with a core of its own. It is paused and killed with this one. */
  SimulatedProcess newThread() {
    SimulatedProcess thread =
        new SimulatedProcess(host, timeline, processor.another(), Runnable::run);
    threads.add(thread);
    return thread;
  }

  Processor processor() {
    return processor;
  }

  /** Starts to measure a further thread's work. */
  Effort measureAnew() {
    Effort effort = new Effort();
    runner = effort::measure;
    return effort;
  }

  Host host() {
    return host;
  }

  Set<Socket> sockets() {
    return sockets;
  }

  boolean isAlive() {
    return alive;
  }

  boolean isRunning() {
    return alive && pauses == 0;
  }

  /** When its latest pause began. */
  long pausedAtUs() {
    return pausedAtUs;
  }

  long endedUs() {
    return endedUs;
  }

  void start(StateMachine started) {
    machine = started;
    wake();
  }

  /** Returns the true time at which the event in hand arrived, if it had to wait for its turn. */
  long arrivedAtUs() {
    return arrivedAtUs;
  }

  void handle(Runnable event) {
    if (isRunning() && takesTurns()) {
      long atUs = timeline.nowUs();
      queueTurn(
          () -> {
            arrivedAtUs = atUs;
            event.run();
            arrivedAtUs = NEVER;
            queuePoll();
          });
    } else if (isRunning()) {
      runner.accept(event);
      wake();
    } else if (alive) {
      backlog.add(event);
    }
  }

  void wake() {
    if (!batchOpen) {
      batchOpen = true;
      timeline.after(
          BATCH_US,
          () -> {
            batchOpen = false;
            poll();
          });
    }
  }

  void pause() {
    threads.forEach(SimulatedProcess::pause);
    if (pauses++ == 0) {
      pausedAtUs = timeline.nowUs();
    }
  }

  /** A process may wake to its timers or to its sockets, and must be right either way. */
  void resume(boolean timersFirst) {
    threads.forEach(thread -> thread.resume(timersFirst));
    if (--pauses > 0) {
      return;
    }
    if (timersFirst) {
      poll();
    }
    while (!backlog.isEmpty() && isRunning()) {
      if (takesTurns()) {
        handle(backlog.remove());
      } else {
        backlog.remove().run();
      }
    }
    wake();
  }

  void kill(boolean closeSockets) {
    threads.forEach(thread -> thread.kill(false));
    alive = false;
    endedUs = Math.min(endedUs, timeline.nowUs());
    if (closeSockets) {
      List.copyOf(sockets).forEach(Socket::abort);
    }
  }

  private void poll() {
    if (isRunning() && takesTurns()) {
      queuePoll();
    } else if (isRunning()) {
      runner.accept(this::pollMachine);
    }
  }

  private boolean takesTurns() {
    return processor.isCharged() || !turns.isEmpty();
  }

  /** As on an event loop, the poll follows all the events that are waiting now. */
  private void queuePoll() {
    if (isPollQueued) {
      startWorking();
      return;
    }
    isPollQueued = true;
    queueTurn(
        () -> {
          isPollQueued = false;
          pollMachine();
        });
  }

  private void queueTurn(Runnable turn) {
    turns.add(turn);
    startWorking();
  }

  private void startWorking() {
    if (!isWorking) {
      isWorking = true;
      timeline.after(BATCH_US, this::takeTurn);
    }
  }

  private void takeTurn() {
    isWorking = isRunning() && !turns.isEmpty();
    if (isWorking) {
      timeline.at(
          timeline.runTurn(() -> runner.accept(() -> processor.takeTurn(turns.remove()))),
          this::takeTurn);
    }
  }

  private void pollMachine() {
    long dueUs = host.clock().trueTimeOf(machine.poll());
    idlePolls = dueUs > timeline.nowUs() ? 0 : idlePolls + 1;
    if (idlePolls > MAX_IDLE_POLLS) {
      throw new IllegalStateException(host + " spins: it always asks to be polled at once");
    }
    wantedAtUs = Math.max(dueUs, timeline.nowUs() + 1);
    armTimer();
  }

  /** The timeline cannot cancel, so a timer that has become too early is left to set the next. */
  private void armTimer() {
    if (wantedAtUs < timerAtUs) {
      timerAtUs = wantedAtUs;
      timeline.at(timerAtUs, this::onTimer);
    }
  }

  private void onTimer() {
    if (timerAtUs != timeline.nowUs()) {
      return;
    }
    timerAtUs = NEVER;
    if (wantedAtUs <= timeline.nowUs()) {
      poll();
    } else {
      armTimer();
    }
  }
}
