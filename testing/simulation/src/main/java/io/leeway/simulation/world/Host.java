package io.leeway.simulation.world;

import io.leeway.protocol.time.StateMachine;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A computer that runs one process, which can be killed, paused and started afresh. */
public abstract sealed class Host permits SourceHost, RelayHost, CoordinatorHost {
  final World world;
  private final String name;
  private final HostClock clock;
  private final Processor processor;
  private SimulatedProcess program;
  private boolean powered = true;
  private Runnable beforeStart = () -> {};
  private int lives;
  private @Nullable Effort effort;

  Host(World world, String name) {
    this.world = world;
    this.name = name;
    this.clock = new HostClock(world.timeline(), drawUptimeUs());
    this.processor = new Processor(world.timeline());
    this.program = new SimulatedProcess(this, world.timeline());
    program.kill(false);
  }

  /** Makes a new state machine, which remembers nothing. */
  abstract StateMachine boot(SimulatedProcess life, RandomGenerator random);

  /** How far its process is told to trust the wall clock, if at all. */
  public abstract OptionalLong declaredClockErrorUs();

  public HostClock clock() {
    return clock;
  }

  public World world() {
    return world;
  }

  public Processor processor() {
    return processor;
  }

  public boolean isAlive() {
    return program.isAlive();
  }

  /** Returns how many times its process has been started. */
  public int lives() {
    return lives;
  }

  /** Alive, and not paused. */
  public boolean isRunning() {
    return program.isRunning();
  }

  /** Sets what is done to the host before its process starts, whoever starts it. */
  public void beforeStart(Runnable action) {
    beforeStart = action;
  }

  /** Does nothing if the process is alive. */
  public void start() {
    startWith(() -> world.random().split());
  }

  /** Processes that start with one seed draw the same numbers, as copies of a running one do. */
  public void startWithSeed(long seed) {
    startWith(() -> new SplittableRandom(seed));
  }

  private void startWith(Supplier<RandomGenerator> random) {
    if (!isAlive()) {
      beforeStart.run();
      if (!powered) {
        clock.restartMonotonicAt(drawUptimeUs());
      }
      powered = true;
      lives++;
      program = new SimulatedProcess(this, world.timeline());
      program.start(boot(program, random.get()));
    }
  }

  /** As by SIGKILL: the other ends of its links are told. */
  public void kill() {
    program.kill(true);
  }

  /** Nobody is told, and nothing answers at its address until it is started again. */
  public void losePower() {
    powered = false;
    program.kill(false);
  }

  /** As by SIGSTOP. Returns what wakes it, which does nothing once the process has been killed. */
  public Runnable pause() {
    SimulatedProcess paused = program;
    paused.pause();
    return () -> paused.resume(world.random().nextBoolean());
  }

  /** The same, but it reads its sockets before it looks at its timers. */
  public Runnable pauseUntilItReads() {
    SimulatedProcess paused = program;
    paused.pause();
    return () -> paused.resume(false);
  }

  /** Starts to measure its work, in place of any earlier measurement. */
  public Effort measureAnew() {
    effort = new Effort();
    return effort;
  }

  void run(Runnable work) {
    if (effort == null) {
      work.run();
    } else {
      effort.measure(work);
    }
  }

  SimulatedProcess program() {
    return program;
  }

  boolean isPowered() {
    return powered;
  }

  /**
   * Often much like another host's, so that mistaking one's clock for another's can go unnoticed.
   */
  private long drawUptimeUs() {
    RandomGenerator random = world.random();
    return random.nextBoolean() ? random.nextLong(5_000_000) : random.nextLong(-1L << 40, 1L << 40);
  }

  @Override
  public String toString() {
    return name;
  }
}
