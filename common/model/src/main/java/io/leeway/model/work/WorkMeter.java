package io.leeway.model.work;

/**
 * Counts the steps of one piece of work, and ends the work if they pass a limit. A step is about a
 * tenth of a microsecond. Steps are counted and not timed, so a starved or paused machine charges
 * what an idle one does.
 */
public final class WorkMeter {
  /** Thrown through the work, which must have changed nothing that outlives it. */
  public static final class Overrun extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Overrun() {
      super("the work took more than its share of time", null, false, false);
    }
  }

  private final long limit;
  private long steps;

  public WorkMeter(long limit) {
    this.limit = limit;
  }

  /** Returns a meter for work whose cost was predicted, and has been paid for already. */
  public static WorkMeter unlimited() {
    return new WorkMeter(Long.MAX_VALUE);
  }

  /** Adds steps to the count, and throws {@link Overrun} if it is then over the limit. */
  public void charge(long more) {
    steps += more;
    if (hasOverrun()) {
      throw new Overrun();
    }
  }

  public boolean hasOverrun() {
    return steps > limit;
  }

  public long steps() {
    return steps;
  }
}
