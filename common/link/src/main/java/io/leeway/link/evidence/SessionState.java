package io.leeway.link.evidence;

import io.leeway.link.evidence.Digest.ScaleFactor;
import io.leeway.link.evidence.Digest.Update;
import io.leeway.model.metric.Ticks;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a relay has passed on in one session. The relay and its coordinator each keep one, and apply
 * the same digests in the same order, so the two are always equal.
 */
public final class SessionState {
  private final int metrics;

  /** By source and metric. A source's row is null until its first update. */
  private final @Nullable Sample[][] samples;

  private final long[][] centres;

  public SessionState(int sources, int metrics) {
    this.metrics = metrics;
    this.samples = new Sample[sources][];
    this.centres = new long[metrics][sources];
  }

  public int sources() {
    return samples.length;
  }

  public int metrics() {
    return metrics;
  }

  public boolean hasUpdateOf(int source) {
    return samples[source] != null;
  }

  /** Null if there is none, or the value was unknown. By itself it proves nothing. */
  public @Nullable Sample last(int source, int metric) {
    return samples[source] == null ? null : samples[source][metric];
  }

  /** What stands in for a value in pools. */
  public long centre(int source, int metric) {
    return centres[metric][source];
  }

  public void apply(List<ScaleFactor> scaleFactors, List<Update> updates) {
    for (ScaleFactor factor : scaleFactors) {
      long[] ofMetric = centres[factor.metric()];
      Arrays.setAll(ofMetric, source -> factor.scale(ofMetric[source]));
    }
    for (Update update : updates) {
      samples[update.position()] = update.samples().toArray(new Sample[0]);
      for (int metric = 0; metric < metrics; metric++) {
        Sample sample = update.samples().get(metric);
        centres[metric][update.position()] = sample == null ? 0 : Ticks.clamp(sample.centre());
      }
    }
  }
}
