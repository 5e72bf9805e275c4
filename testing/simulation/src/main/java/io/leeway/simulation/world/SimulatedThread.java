package io.leeway.simulation.world;

import io.leeway.coordinator.thread.Mailbox;
import io.leeway.model.roster.Progress;
import io.leeway.protocol.time.StateMachine;
import java.util.function.Function;

/** A further thread of a process. It stops and dies with that, and can also be paused alone. */
public final class SimulatedThread implements Mailbox {
  /** How long an event takes to reach another thread. */
  static final Conditions HANDOVER = Conditions.delayed(10, 300);

  private final SimulatedProcess runner;
  private final Pipe mailbox;
  private final World world;

  SimulatedThread(SimulatedProcess process, Function<Progress, StateMachine> maker) {
    this.world = process.host().world();
    this.runner = process.newThread();
    this.mailbox = new Pipe(world, () -> HANDOVER);
    runner.start(maker.apply(runner.processor()));
  }

  @Override
  public void post(Runnable event) {
    mailbox.send(() -> runner.handle(event));
  }

  /** Returns what wakes it, which does nothing once the process has been killed. */
  public Runnable pause() {
    runner.pause();
    return () -> runner.resume(world.random().nextBoolean());
  }

  /** Returns the time that has been charged to it. */
  public long workedUs() {
    return runner.processor().workedUs();
  }

  /** Starts to measure its work, in place of any earlier measurement. */
  public Effort measureAnew() {
    return runner.measureAnew();
  }
}
