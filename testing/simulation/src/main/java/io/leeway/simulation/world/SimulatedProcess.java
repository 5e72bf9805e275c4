package io.leeway.simulation.world;

import io.leeway.protocol.time.StateMachine;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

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

  SimulatedProcess(Host host, Timeline timeline) {
    this.host = host;
    this.timeline = timeline;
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

  void handle(Runnable event) {
    if (isRunning()) {
      host.run(event);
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
    if (pauses++ == 0) {
      pausedAtUs = timeline.nowUs();
    }
  }

  /** A process may wake to its timers or to its sockets, and must be right either way. */
  void resume(boolean timersFirst) {
    if (--pauses > 0) {
      return;
    }
    if (timersFirst) {
      poll();
    }
    while (!backlog.isEmpty() && isRunning()) {
      backlog.remove().run();
    }
    wake();
  }

  void kill(boolean closeSockets) {
    alive = false;
    endedUs = Math.min(endedUs, timeline.nowUs());
    if (closeSockets) {
      List.copyOf(sockets).forEach(Socket::abort);
    }
  }

  private void poll() {
    if (isRunning()) {
      host.run(this::pollMachine);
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
