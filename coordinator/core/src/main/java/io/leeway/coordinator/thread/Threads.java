package io.leeway.coordinator.thread;

import io.leeway.coordinator.evidence.Workers;
import io.leeway.model.roster.Progress;
import io.leeway.protocol.time.StateMachine;
import java.util.function.Function;

/**
 * All the further threads that a coordinator has.
 *
 * @param evaluators how many threads it starts to answer queries
 * @param fewQueries with no more queries of series than this, it answers them itself
 * @param own the mailbox of the coordinator's own thread
 */
public record Threads(
    Workers workers, int evaluators, int fewQueries, Starter starter, Mailbox own) {
  /** No coordinator has more evaluators than this. */
  public static final int MOST_EVALUATORS = 16;

  /** A coordinator that has one core does everything itself. */
  public static final Threads NONE = only(Workers.NONE);

  /** Starts the thread of an evaluator. */
  @FunctionalInterface
  public interface Starter {
    /**
     * Makes a machine on the calling thread, and from then on runs it on another.
     *
     * @param maker takes what the machine is to tell of each step of its work
     */
    Mailbox start(Function<Progress, StateMachine> maker);
  }

  public Threads {
    if (evaluators < 0 || evaluators > MOST_EVALUATORS) {
      throw new IllegalArgumentException("there can be 0 to " + MOST_EVALUATORS + " evaluators");
    }
  }

  /** Returns those of a coordinator that has no evaluators. */
  public static Threads only(Workers workers) {
    return new Threads(
        workers,
        0,
        Integer.MAX_VALUE,
        maker -> {
          throw new IllegalStateException("there is no thread for an evaluator");
        },
        Runnable::run);
  }
}
