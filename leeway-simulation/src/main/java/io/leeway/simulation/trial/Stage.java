package io.leeway.simulation.trial;

import io.leeway.core.catalog.Catalog;
import io.leeway.protocol.time.Rhythm;
import io.leeway.simulation.truth.Truth;
import io.leeway.simulation.world.Timeline;
import io.leeway.simulation.world.World;

/** What all the parts of a trial share. */
record Stage(World world, Truth truth, Trace trace, long calmFromUs) {
  Timeline timeline() {
    return world.timeline();
  }

  long nowUs() {
    return world.timeline().nowUs();
  }

  /** Whether faults and changes have stopped. */
  boolean isCalm() {
    return nowUs() >= calmFromUs;
  }

  Catalog catalog() {
    return truth.ledger().catalog();
  }

  Rhythm rhythm() {
    return catalog().settings().rhythm();
  }

  /** Repeats an action at random times, until the calm. */
  void nowAndThen(Chance chance, long meanGapUs, Runnable action) {
    timeline()
        .after(
            chance.between(0, 2 * meanGapUs),
            () -> {
              if (!isCalm()) {
                action.run();
                nowAndThen(chance, meanGapUs, action);
              }
            });
  }

  /** A time within the next beat or two that is close to a beat, where the races are. */
  long nearBeatUs(Chance chance) {
    long beatUs = rhythm().beatAfter(nowUs() + Rhythm.VERDICT_US);
    return beatUs + chance.sign() * chance.spreadUs(10, Rhythm.VERDICT_US);
  }
}
