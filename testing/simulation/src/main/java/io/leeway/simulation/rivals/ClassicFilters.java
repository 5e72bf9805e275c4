package io.leeway.simulation.rivals;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Filters that report each escape at once, straight to a coordinator. A source that has been silent
 * for a beat sends a heartbeat to keep its lease. Every message carries all of its source's values,
 * and so recentres all of its filters for nothing.
 */
final class ClassicFilters {
  private final Trace trace;
  private final Tuning tuning;
  private final List<AdaptiveWidths> widths;

  /** By metric and source: the values last sent. */
  private final float[][] centres;

  private final long[] sentUs;
  private long escapes;
  private long heartbeats;
  private long growths;

  ClassicFilters(Trace trace, List<Budgets> budgets, Tuning tuning) {
    this.trace = trace;
    this.tuning = tuning;
    this.widths = budgets.stream().map(ofMetric -> new AdaptiveWidths(ofMetric, tuning)).toList();
    this.centres = Arrays.stream(trace.values()[0]).map(float[]::clone).toArray(float[][]::new);
    this.sentUs = new long[trace.sources()];
    Arrays.setAll(sentUs, source -> -(source * trace.stepUs() % trace.beatUs()));
  }

  /**
   * Replays the trace, once.
   *
   * @param onMeasuredStep is shown what the coordinator believes after each, and may not keep it
   */
  Rivals.Tried run(ObjIntConsumer<float[][]> onMeasuredStep) {
    long periodSteps = Math.max(1, tuning.periodS() * 1_000_000L / trace.stepUs());
    for (int step = 0; step < trace.steps(); step++) {
      if (step == trace.firstStep()) {
        escapes = 0;
        heartbeats = 0;
        growths = 0;
      }
      if (tuning.growth() != Tuning.Growth.NONE && step > 0 && step % periodSteps == 0) {
        adjust();
      }
      for (int source = 0; source < sentUs.length; source++) {
        advance(source, step);
      }
      if (step >= trace.firstStep()) {
        onMeasuredStep.accept(centres, step);
      }
    }
    return new Rivals.Tried(
        tuning,
        trace.percentOfStreaming(escapes),
        trace.percentOfStreaming(heartbeats),
        trace.percentOfStreaming(growths));
  }

  /** One message tells a source of all its new widths. */
  private void adjust() {
    BitSet grown = new BitSet();
    widths.forEach(ofMetric -> ofMetric.adjust(grown));
    growths += grown.cardinality();
  }

  private void advance(int source, int step) {
    float[][] values = trace.values()[step];
    long nowUs = step * trace.stepUs();
    boolean escaped = false;
    for (int metric = 0; metric < centres.length; metric++) {
      double moved = Math.abs((double) values[metric][source] - centres[metric][source]);
      if (moved > widths.get(metric).reach(source)) {
        widths.get(metric).onEscape(source);
        escaped = true;
      }
    }
    if (escaped) {
      escapes++;
      sentUs[source] = nowUs;
      recentre(source, values);
    }
    while (sentUs[source] + trace.beatUs() < nowUs + trace.stepUs()) {
      heartbeats++;
      sentUs[source] += trace.beatUs();
      recentre(source, values);
    }
  }

  private void recentre(int source, float[][] values) {
    for (int metric = 0; metric < centres.length; metric++) {
      centres[metric][source] = values[metric][source];
    }
  }
}
