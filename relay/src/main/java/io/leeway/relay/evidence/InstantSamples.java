package io.leeway.relay.evidence;

import io.leeway.link.evidence.Sample;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The evidence for one instant within one session, and how much of it has been passed on. */
public final class InstantSamples {
  private final @Nullable Sample[][] samples;
  private final BitSet expected = new BitSet();
  private final BitSet present = new BitSet();
  private final BitSet updated = new BitSet();
  private boolean digested;

  private boolean scaleFactorsTaken;

  public InstantSamples(int sources) {
    samples = new Sample[sources][];
  }

  /** The sources that the coordinator wants to hear of: all of them, at a beat. */
  public BitSet expected() {
    return expected;
  }

  public BitSet present() {
    return present;
  }

  /** The sources whose readings the coordinator has been sent. */
  public BitSet updated() {
    return updated;
  }

  /** True only the first time. */
  public boolean takeScaleFactorsTurn() {
    boolean first = !scaleFactorsTaken;
    scaleFactorsTaken = true;
    return first;
  }

  /** Returns whether this is the first time. */
  public boolean markDigested() {
    boolean first = !digested;
    digested = true;
    return first;
  }

  public void add(int source, @Nullable Sample[] byMetric) {
    samples[source] = byMetric;
    present.set(source);
  }

  public @Nullable Sample[] samples(int source) {
    return samples[source];
  }

  /** Null if the source is absent or its value unknown. */
  public @Nullable Sample sample(int source, int metric) {
    return samples[source] == null ? null : samples[source][metric];
  }

  /** Null unless every member's value is known. */
  public @Nullable Interval sum(SourceSet group) {
    Interval sum = Interval.ZERO;
    for (int i = 0; i < group.sources().size(); i++) {
      Sample sample = sample(group.sources().get(i), group.metric());
      if (sample == null) {
        return null;
      }
      sum = sum.plus(sample.reading());
    }
    return sum;
  }
}
