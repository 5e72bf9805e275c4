package io.leeway.simulation.rivals;

import io.leeway.workload.Outline;
import io.leeway.workload.Workload;
import java.util.stream.IntStream;

/**
 * A workload's values, in memory since they are replayed many times. The fleet is looked at as each
 * step ends, when every source has taken that step's values whatever its phase.
 *
 * @param values by step, metric and source
 * @param firstStep where the measured window begins
 */
record Trace(float[][][] values, int firstStep, long stepUs, long beatUs) {

  static Trace of(Workload workload, long beatUs) {
    Outline outline = workload.outline();
    float[][][] values =
        new float[outline.steps()][outline.metrics().size()][workload.fleet().size()];
    for (int step = 0; step < values.length; step++) {
      for (int source = 0; source < workload.fleet().size(); source++) {
        for (int metric = 0; metric < values[step].length; metric++) {
          values[step][metric][source] = workload.values().get(step, source, metric);
        }
      }
    }
    return new Trace(values, outline.warmupSteps(), outline.stepUs(), beatUs);
  }

  /** The same values, for a rival that samples at another rate. */
  Trace withBeat(long newBeatUs) {
    return new Trace(values, firstStep, stepUs, newBeatUs);
  }

  int steps() {
    return values.length;
  }

  int metrics() {
    return values[0].length;
  }

  int sources() {
    return values[0][0].length;
  }

  /** The step of the latest beat, for beats that fall {@code offsetUs} before the usual ones. */
  int beatAtOrBefore(int step, long offsetUs) {
    long sinceBeatUs = (step * stepUs + offsetUs) % beatUs;
    return (int) Math.max(0, step - sinceBeatUs / stepUs);
  }

  IntStream measuredSteps() {
    return IntStream.range(firstStep, steps());
  }

  /** What one message from each source at each beat comes to. */
  double everyBeatPercent() {
    return 100.0 * stepUs / beatUs;
  }

  double percentOfStreaming(long measuredMessages) {
    return 100.0 * measuredMessages / sources() / (steps() - firstStep);
  }
}
