package io.leeway.relay.evidence;

import io.leeway.link.Assignment.Enrolled;
import io.leeway.link.evidence.Claims;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.GroupExtreme;
import io.leeway.link.evidence.Sample;
import io.leeway.link.evidence.SourceSet;
import io.leeway.link.evidence.ZoneValues;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.roster.Positions;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The readings that a zone's sources gave for one instant, by their positions in one session. */
public final class InstantSamples {
  private final long instantUs;
  private final List<Enrolled> sources;
  private final List<Metric> metrics;
  private final @Nullable Sample[][] samples;

  /** The samples' readings, by metric. */
  private final ZoneValues[] readings;

  private final BitSet expected = new BitSet();
  private final BitSet present = new BitSet();
  private boolean scaled;

  /** What has been passed on of them; null before the first digest. */
  @Nullable Claims claims;

  public InstantSamples(long instantUs, List<Enrolled> sources, List<Metric> metrics) {
    this.instantUs = instantUs;
    this.sources = sources;
    this.metrics = metrics;
    this.samples = new Sample[sources.size()][];
    this.readings = new ZoneValues[metrics.size()];
    Arrays.setAll(readings, metric -> new ZoneValues(sources.size()));
  }

  /**
   * Takes a source's first report for the instant.
   *
   * @param filtered the metrics for which its agent's filters are of use
   */
  public void add(int source, SourceReport said, IntPredicate filtered) {
    if (said.report().instantUs() != instantUs
        || !said.report().source().equals(sources.get(source).id())
        || samples[source] != null) {
      throw new IllegalArgumentException("a report was filed under the wrong source or instant");
    }
    samples[source] = said.samples(sources.get(source), metrics, filtered);
    present.set(source);
    for (int metric = 0; metric < readings.length; metric++) {
      Sample sample = samples[source][metric];
      if (sample != null) {
        readings[metric].set(source, sample.reading());
      }
    }
  }

  /** The sources that the coordinator wants to hear of: all of them, at a beat. */
  public BitSet expected() {
    return expected;
  }

  /** The sources that are not {@linkplain #expected expected}. */
  BitSet unasked() {
    BitSet unasked = (BitSet) expected.clone();
    unasked.flip(0, sources.size());
    return unasked;
  }

  public boolean isPresent(int source) {
    return present.get(source);
  }

  public BitSet present() {
    return (BitSet) present.clone();
  }

  /** Whether the coordinator has been sent the source's readings. */
  public boolean isUpdated(int source) {
    return claims != null && claims.isUpdated(source);
  }

  /** Whether the coordinator has been sent the sum of the group's present members. */
  public boolean hasSubtotal(SourceSet group) {
    return claims != null && claims.subtotal(group) != null;
  }

  /** Likewise, for their max or min. */
  public boolean hasExtremum(GroupExtreme of) {
    return claims != null && claims.extremum(of) != null;
  }

  /** Returns false if a scale factor has been sought for this instant before. */
  public boolean markScaled() {
    boolean first = !scaled;
    scaled = true;
    return first;
  }

  /** Null if the source is absent or its value unknown. */
  public @Nullable Sample sample(int source, int metric) {
    return samples[source] == null ? null : samples[source][metric];
  }

  long instantUs() {
    return instantUs;
  }

  /** The source must be present. */
  public Digest.Update update(int source) {
    return new Digest.Update(source, Arrays.asList(samples[source].clone()));
  }

  /** The max or min of those members whose values are known; null if there are none. */
  public @Nullable Interval extreme(GroupExtreme of) {
    return readings[of.group().metric()].extremeOf(of.group().sources(), of.extreme());
  }

  /** The furthest that any of them certainly went since the last beat. There must be some. */
  public long peak(GroupExtreme of) {
    Extreme extreme = of.extreme();
    Positions members = of.group().sources();
    long none = -extreme.direction() * Long.MAX_VALUE;
    long peak = none;
    for (int i = 0; i < members.size(); i++) {
      Sample sample = sample(members.get(i), of.group().metric());
      if (sample != null) {
        peak = extreme.further(peak, extreme.reached(sample.reading(), sample.extremes()));
      }
    }
    if (peak == none) {
      throw new IllegalArgumentException("a group without values has no peak");
    }
    return peak;
  }

  /** Whether the coordinator has been sent the ranks of the group's present members. */
  public boolean hasRanks(SourceSet group) {
    return claims != null && claims.ranked(group) != null;
  }

  /** Of those members whose values are known. */
  public List<Interval> readings(SourceSet group) {
    return readings[group.metric()].listOf(group.sources());
  }

  /** Of those members whose values are known. */
  Interval sum(SourceSet group) {
    return readings[group.metric()].sumOf(group.sources());
  }

  /** The typical move of the group's sum in a beat. NaN unless every member's is known. */
  float noise(SourceSet group) {
    double variance = 0;
    for (int i = 0; i < group.sources().size(); i++) {
      Sample sample = sample(group.sources().get(i), group.metric());
      variance += sample == null ? Double.NaN : (double) sample.noise() * sample.noise();
    }
    return (float) Math.sqrt(variance);
  }

  public int metrics() {
    return readings.length;
  }

  /** Not to be changed. */
  public ZoneValues readings(int metric) {
    return readings[metric];
  }
}
