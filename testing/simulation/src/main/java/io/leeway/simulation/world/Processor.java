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

  private final Timeline timeline;
  private long stepUs;
  private long workedUs;

  Processor(Timeline timeline) {
    this.timeline = timeline;
  }

  /** Sets how long each step takes from now on. Three times as long is a third of a core. */
  public void setStepUs(long us) {
    stepUs = us;
  }

  /** Returns all the time that has been charged. */
  public long workedUs() {
    return workedUs;
  }

  @Override
  public void onStep() {
    charge(stepUs);
  }

  boolean isCharged() {
    return stepUs > 0;
  }

  void onBytes(int bytes) {
    charge(stepUs * bytes / BYTES_PER_STEP);
  }

  private void charge(long us) {
    if (us > 0 && timeline.lengthenTurn(us)) {
      workedUs += us;
    }
  }
}
