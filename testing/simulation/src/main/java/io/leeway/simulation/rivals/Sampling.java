package io.leeway.simulation.rivals;

import java.util.function.IntToLongFunction;

/** No filters: every source sends its values once a beat. */
final class Sampling {
  private Sampling() {}

  /**
   * Everyone samples on the beat. The answer is exact for that instant, so this is only how often
   * it would mislead a client that took it for the present until the next one.
   */
  static double alignedOutsidePercent(Trace trace, AccuracyJudge judge) {
    return outsidePercent(trace, judge, source -> 0);
  }

  /** Samples are spread over the beat, as a scraper's are, so answers mix values of all ages. */
  static double staggeredOutsidePercent(Trace trace, AccuracyJudge judge) {
    return outsidePercent(trace, judge, source -> source * trace.stepUs() % trace.beatUs());
  }

  private static double outsidePercent(
      Trace trace, AccuracyJudge judge, IntToLongFunction offsetUs) {
    return trace
        .measuredSteps()
        .parallel()
        .mapToDouble(step -> judge.outsidePercent(latestSamples(trace, step, offsetUs), step))
        .average()
        .orElseThrow();
  }

  private static float[][] latestSamples(Trace trace, int step, IntToLongFunction offsetUs) {
    float[][] samples = new float[trace.metrics()][trace.sources()];
    for (int source = 0; source < trace.sources(); source++) {
      float[][] values = trace.values()[trace.beatAtOrBefore(step, offsetUs.applyAsLong(source))];
      for (int metric = 0; metric < samples.length; metric++) {
        samples[metric][source] = values[metric][source];
      }
    }
    return samples;
  }
}
