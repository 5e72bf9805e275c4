package io.leeway.simulation.trial;

import io.leeway.catalog.state.Catalog;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.truth.Truth;
import io.leeway.simulation.world.Timeline;
import io.leeway.simulation.world.World;
import java.util.Set;

/** What all the parts of a trial share. */
record TrialContext(
    World world,
    Truth truth,
    Trace trace,
    Scale scale,
    ClusterSize size,
    Inputs inputs,
    Set<Hardship> hardships,
    double estimateBudget,
    long calmFromUs) {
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

  boolean has(Hardship hardship) {
    return hardships.contains(hardship);
  }

  boolean hasSeries() {
    return inputs == Inputs.GAUGES_AND_SERIES || has(Hardship.RULES);
  }

  Catalog catalog() {
    return truth.catalogHistory().catalog();
  }

  Timetable timetable() {
    return catalog().settings().timetable();
  }

  /** Repeats an action at random times, until the calm. */
  void nowAndThen(SeededRandom random, long meanGapUs, Runnable action) {
    timeline()
        .after(
            random.between(0, 2 * meanGapUs),
            () -> {
              if (!isCalm()) {
                action.run();
                nowAndThen(random, meanGapUs, action);
              }
            });
  }

  /** A time within the next beat or two that is close to a beat, where the races are. */
  long nearBeatUs(SeededRandom random) {
    long beatUs = timetable().beatAfter(nowUs() + AnswerTimes.LOCAL_DUE_US);
    return beatUs + random.sign() * random.spreadUs(10, AnswerTimes.LOCAL_DUE_US);
  }
}
