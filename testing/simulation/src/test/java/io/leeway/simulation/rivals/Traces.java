package io.leeway.simulation.rivals;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Small traces, written as formulas. Steps are 200 ms, and a beat is nine of them. */
final class Traces {
  static final int BEAT_STEPS = 9;

  private static final long STEP_US = 200_000;

  interface Formula {
    double value(int step, int metric, int source);
  }

  private Traces() {}

  static Trace of(int warmupBeats, int beats, int metrics, int sources, Formula formula) {
    float[][][] values = new float[(warmupBeats + beats) * BEAT_STEPS][metrics][sources];
    for (int step = 0; step < values.length; step++) {
      for (int metric = 0; metric < metrics; metric++) {
        for (int source = 0; source < sources; source++) {
          values[step][metric][source] = (float) formula.value(step, metric, source);
        }
      }
    }
    return new Trace(values, warmupBeats * BEAT_STEPS, STEP_US, BEAT_STEPS * STEP_US);
  }

  static Budgets oneTotal(int sources, double limit) {
    double[] caps = new double[sources];
    Arrays.fill(caps, Double.POSITIVE_INFINITY);
    int[][] everyone = {IntStream.range(0, sources).toArray()};
    return Budgets.of(everyone, new double[] {limit}, caps);
  }
}
