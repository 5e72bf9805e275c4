package io.leeway.link.evidence;

import io.leeway.link.Probe;
import io.leeway.link.evidence.Digest.ScaleFactor;
import io.leeway.link.evidence.Digest.Update;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Ticks;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a relay has passed on in one session. The relay and its coordinator each keep one, and apply
 * the same digests in the same order, so the two are always equal.
 */
public final class SessionState {
  private static final int GROUP_VALUES_PER_VALUE = 4;

  private final int metrics;

  /** By source and metric. A source's row is null until its first update. */
  private final @Nullable Sample[][] samples;

  private final Centres centres;
  private final Map<GroupExtreme, Interval> filters = new HashMap<>();

  public SessionState(int sources, int metrics) {
    this.metrics = metrics;
    this.samples = new Sample[sources][];
    this.centres = new Centres(sources, metrics);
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
    return centres.of(source, metric);
  }

  /** Of a value's move from one beat to the next, in ticks. Zero if the value is unknown. */
  public double variance(int source, int metric) {
    return centres.variance(source, metric);
  }

  /** The last one passed on, or all ticks if there is none. By itself it proves nothing. */
  public Interval filter(GroupExtreme group) {
    return filters.getOrDefault(group, Ticks.ALL);
  }

  public Centres copyOfCentres() {
    return centres.copy();
  }

  public void apply(
      BitSet present, List<ScaleFactor> factors, List<Update> updates, List<GroupReport> groups) {
    factors.forEach(centres::scale);
    BitSet movable = (BitSet) present.clone();
    for (Update update : updates) {
      samples[update.position()] = update.samples().toArray(new Sample[0]);
      centres.set(update);
      movable.clear(update.position());
    }
    if (filters.size() > maxGroupValues()) {
      filters.clear();
    }
    for (GroupReport report : groups) {
      report
          .subtotals()
          .forEach(part -> centres.shift(report.groupOf(part), part.shift(), movable::get));
      report.extrema().forEach(part -> filters.put(report.groupOf(part), part.filter()));
    }
    // Last, since the relay chose the shifts by the variances that it had before this digest.
    for (GroupReport report : groups) {
      report.subtotals().forEach(part -> centres.setNoise(report.groupOf(part), part.noise()));
    }
  }

  /** Limits the memory that a relay's reports of groups can take. Forgetting one is always safe. */
  int maxGroupValues() {
    return GROUP_VALUES_PER_VALUE * metrics * (sources() + Probe.SPARE_GROUPS);
  }
}
