package io.leeway.simulation.world;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Outcome;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Changes the catalog as a client does: at one coordinator after another, with the same key. */
public final class Writes {
  private static final long PATIENCE_US = 700_000;

  private final World world;
  private final Function<Command, Runnable> observer;
  private int made;

  public Writes(World world) {
    this(world, command -> () -> {});
  }

  /** Tells an observer of each write. What the observer returns is run when the write has ended. */
  public Writes(World world, Function<Command, Runnable> observer) {
    this.world = world;
    this.observer = observer;
  }

  /** Calls back once, with the first outcome that is certain. */
  public void submit(Command command, Consumer<Outcome> done) {
    Runnable ended = observer.apply(command);
    new Write("write-" + made, command, done.andThen(outcome -> ended.run())).tryAt(made++);
  }

  private final class Write {
    private final String key;
    private final Command command;
    private final Consumer<Outcome> done;
    private boolean settled;

    Write(String key, Command command, Consumer<Outcome> done) {
      this.key = key;
      this.command = command;
      this.done = done;
    }

    /** A coordinator that is dead refuses the connection, and so costs no time. */
    void tryAt(int turn) {
      if (settled) {
        return;
      }
      List<CoordinatorHost> alive = world.coordinators().stream().filter(Host::isAlive).toList();
      if (!alive.isEmpty()) {
        alive.get(turn % alive.size()).request(c -> c.submit(key, command, this::onOutcome));
      }
      world.timeline().after(PATIENCE_US, () -> tryAt(turn + 1));
    }

    private void onOutcome(Outcome outcome) {
      world.onReply(command, outcome);
      boolean isFinal =
          outcome.kind() != Outcome.Kind.UNCERTAIN
              && outcome.kind() != Outcome.Kind.PENDING
              && outcome.kind() != Outcome.Kind.BUSY;
      if (!settled && isFinal) {
        settled = true;
        world.timeline().after(0, () -> done.accept(outcome));
      }
    }
  }
}
