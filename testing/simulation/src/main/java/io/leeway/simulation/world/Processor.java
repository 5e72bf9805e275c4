package io.leeway.simulation.world;

import io.leeway.model.roster.Progress;

/**
 * Charges a host's clocks for its work, so that it can be overloaded. Work is counted and not
 * timed, so a run repeats exactly. It is free until {@link #setStepUs} gives it a price.
 *
 * <p>The unit is a {@link Progress} step, such as summarising a term, answering a query or taking
 * in a frame. Bytes that are sent or received cost steps too.
 */
public final class Processor implements Progress {
  private static final int BYTES_PER_STEP = 100;
  private static final int ENTRY_BYTES_PER_STEP = 2;

  /** Reading a thread's time takes about as long as a step. */
  private static final int STEPS_PER_READING = 32;

  private final Timeline timeline;
  private final Processor first;
  private long stepUs;
  private long workedUs;
  private boolean chargesEntries;
  private double slowdown;
  private long timedUntilNanos;
  private int stepsUntimed;

  Processor(Timeline timeline) {
    this.timeline = timeline;
    this.first = this;
  }

  private Processor(Processor first) {
    this.timeline = first.timeline;
    this.first = first;
  }

  /** Returns a further core of the host, which is always as fast as this one. */
  Processor another() {
    return new Processor(this);
  }

  /** Sets how long each step takes from now on. Three times as long is a third of a core. */
  public void setStepUs(long us) {
    stepUs = us;
  }

  /** Charges for the catalog's entries too, so that a put costs about twenty answers. */
  public void chargeForEntries() {
    chargesEntries = true;
  }

  /**
   * Charges, from now on, so many times the real processor time that the work takes. That misses no
   * loop, but no two runs are alike, so it is for measurements and never for tests.
   */
  public void setSlowdown(double factor) {
    slowdown = factor;
  }

  /** Returns all the time that has been charged. */
  public long workedUs() {
    return workedUs;
  }

  @Override
  public void onStep() {
    charge(first.stepUs);
    if (first.slowdown > 0 && ++stepsUntimed == STEPS_PER_READING) {
      chargeRealTime();
    }
  }

  void takeTurn(Runnable work) {
    timedUntilNanos = first.slowdown > 0 ? Effort.threadNanos() : 0;
    work.run();
    if (first.slowdown > 0) {
      chargeRealTime();
    }
  }

  private void chargeRealTime() {
    long nowNanos = Effort.threadNanos();
    charge((long) (first.slowdown * (nowNanos - timedUntilNanos) / 1_000));
    timedUntilNanos = nowNanos;
    stepsUntimed = 0;
  }

  boolean isCharged() {
    return first.stepUs > 0 || first.slowdown > 0;
  }

  void onBytes(int bytes) {
    charge(first.stepUs * bytes / BYTES_PER_STEP);
  }

  void onEntry(int bytes) {
    charge(chargesEntries ? first.stepUs * bytes / ENTRY_BYTES_PER_STEP : 0);
  }

  private void charge(long us) {
    if (us > 0 && timeline.lengthenTurn(us)) {
      workedUs += us;
    }
  }
}
