package io.leeway.relay;

import io.leeway.link.evidence.Centres;
import io.leeway.link.evidence.Digest.ScaleFactor;
import io.leeway.link.evidence.GroupExtreme;
import io.leeway.link.evidence.PoolPlan;
import io.leeway.link.evidence.PoolPlan.Band;
import io.leeway.link.evidence.PoolPlan.Pool;
import io.leeway.link.evidence.Ranks;
import io.leeway.link.evidence.Sample;
import io.leeway.link.evidence.SourceSet;
import io.leeway.link.evidence.ZoneValues;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Ticks;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.roster.Positions;
import io.leeway.relay.evidence.DigestChecker.GroupUpdate;
import io.leeway.relay.evidence.DigestChecker.Proposal;
import io.leeway.relay.evidence.InstantSamples;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The reports chosen so far for one digest, and how far they would leave each pool from its
 * centres. Sources must be added before groups, since a digest is applied in that order.
 */
final class DigestDraft {
  /**
   * A large group's centres are moved only this share of the way. Its move is mostly given to the
   * wrong members, which strains the small groups that they are in.
   */
  private static final double LARGE_GROUP_SHIFT = 0.25;

  private static final int LARGE_GROUP = 8;

  private final PoolIndex index;
  private final InstantSamples samples;
  private final List<ScaleFactor> scaleFactors;
  private final Centres centres;
  private final BitSet updates = new BitSet();
  private final List<GroupUpdate> groups = new ArrayList<>();
  private final Set<Positions> reported = new HashSet<>();
  private int listedReadings;

  /** The pools that are still to be kept within their slack. */
  private final BitSet open = new BitSet();

  // By pool: what the coordinator would add up, and the least and most that the truth is above it.
  private final long[] totals;
  private final long[] leastDrifts;
  private final long[] mostDrifts;

  /**
   * Starts with no reports.
   *
   * @param settled the sources that have reported, or are no longer waited for. A pool with any
   *     other member is left for a later digest, or it would be reported twice
   */
  DigestDraft(
      PoolIndex index,
      InstantSamples samples,
      BitSet settled,
      Centres centres,
      List<ScaleFactor> scaleFactors) {
    this.index = index;
    this.samples = samples;
    this.scaleFactors = scaleFactors;
    this.centres = centres;
    scaleFactors.forEach(centres::scale);
    int pools = index.pools().size();
    this.totals = new long[pools];
    this.leastDrifts = new long[pools];
    this.mostDrifts = new long[pools];
    for (int pool = 0; pool < pools; pool++) {
      open.set(pool, group(pool).sources().allIn(settled) && !samples.hasSubtotal(group(pool)));
    }
    samples.present().stream().forEach(source -> count(source, 1));
  }

  int reports() {
    return reported.size() + listedReadings;
  }

  Proposal proposal() {
    return new Proposal(scaleFactors, updates, groups, index.plan());
  }

  int pools() {
    return totals.length;
  }

  SourceSet group(int pool) {
    return index.pools().get(pool).group();
  }

  /** How far beyond its slack a pool may be: positive above, negative below, or zero. */
  long excess(int pool) {
    return excess(pool, 0, 0);
  }

  /** What a pool's excess would be if one of its members were passed on. */
  long excessWithout(int pool, int source) {
    Sample sample = estimated(source, group(pool).metric());
    if (sample == null) {
      return excess(pool);
    }
    long centre = centres.of(source, group(pool).metric());
    return excess(pool, sample.reading().lo() - centre, sample.reading().hi() - centre);
  }

  int[] poolsContaining(int source) {
    return index.containing(source);
  }

  /** Whether the coordinator would use the source's centre, for want of its reading. */
  boolean isEstimated(int source, int metric) {
    return estimated(source, metric) != null;
  }

  /** These groups are going to be reported, so their pools need no other help. */
  void close(Collection<Positions> reportedAnyway) {
    reportedAnyway.forEach(sources -> index.over(sources).forEach(open::clear));
  }

  void addSource(int source) {
    count(source, -1);
    updates.set(source);
    reported.add(Positions.only(source));
    centres.set(samples.update(source));
    count(source, 1);
  }

  /**
   * Reports all that the plan wants of a group, and the sum, max and min of some probed metrics.
   */
  void addGroup(Positions sources, Collection<Integer> probed) {
    SortedMap<Integer, Long> shifts = new TreeMap<>();
    Map<GroupExtreme, Interval> filters = new LinkedHashMap<>();
    for (int metric : probed) {
      shifts.put(metric, 0L);
      filters.put(new GroupExtreme(new SourceSet(metric, sources), Reduction.MAX), Ticks.ALL);
      filters.put(new GroupExtreme(new SourceSet(metric, sources), Reduction.MIN), Ticks.ALL);
    }
    for (Band band : index.bandsOver(sources)) {
      Interval value = samples.extreme(band.of());
      if (value != null) {
        filters.put(band.of(), new BandFilters(band, value).next());
      }
    }
    for (int pool : index.over(sources)) {
      shifts.put(group(pool).metric(), 0L);
      open.clear(pool);
    }
    shifts.replaceAll((metric, none) -> recentre(new SourceSet(metric, sources)));
    List<PoolPlan.Window> windows = RankWindows.of(index.windowsOver(sources), samples);
    if (!shifts.isEmpty() || !filters.isEmpty() || !windows.isEmpty()) {
      groups.add(new GroupUpdate(sources, shifts, filters, windows));
    }
    reported.add(sources);
    for (PoolPlan.Window window : windows) {
      listedReadings +=
          Ranks.of(
                  window.group().metric(),
                  window.expected(),
                  window.detail(),
                  samples.readings(window.group()))
              .listed()
              .size();
    }
  }

  /** Moves a group's centres to where its sum is likely to be soon, and returns how far. */
  private long recentre(SourceSet group) {
    IntPredicate movable = source -> samples.isPresent(source) && !updates.get(source);
    long shift = 0;
    for (int i = 0; i < group.sources().size(); i++) {
      int source = group.sources().get(i);
      Sample sample = movable.test(source) ? samples.sample(source, group.metric()) : null;
      shift += sample == null ? 0 : sample.centre() - centres.of(source, group.metric());
    }
    if (group.sources().size() >= LARGE_GROUP) {
      shift = (long) (LARGE_GROUP_SHIFT * shift);
    }
    count(group, -1);
    centres.shift(group, shift, movable);
    count(group, 1);
    return shift;
  }

  private long excess(int pool, long leastRemoved, long mostRemoved) {
    if (!open.get(pool)) {
      return 0;
    }
    Pool planned = index.pools().get(pool);
    long slack = planned.slackAt(totals[pool] + leastRemoved);
    long above = mostDrifts[pool] - mostRemoved - slack;
    return above > 0 ? above : Math.min(0, leastDrifts[pool] - leastRemoved + slack);
  }

  private void count(int source, int sign) {
    for (int metric = 0; metric < samples.metrics(); metric++) {
      count(source, metric, sign);
    }
  }

  private void count(SourceSet group, int sign) {
    for (int i = 0; i < group.sources().size(); i++) {
      count(group.sources().get(i), group.metric(), sign);
    }
  }

  /** Adds a value to the totals of its pools, or with a sign of -1 takes it out. */
  private void count(int source, int metric, int sign) {
    ZoneValues readings = samples.readings(metric);
    if (!readings.isKnown(source)) {
      return;
    }
    boolean passedOn = isPassedOn(source);
    long counted = passedOn ? readings.lo(source) : centres.of(source, metric);
    long mostDrift = passedOn ? 0 : readings.hi(source) - counted;
    for (int pool : index.containing(source)) {
      if (index.metricOf(pool) == metric) {
        totals[pool] += sign * counted;
        leastDrifts[pool] += sign * (readings.lo(source) - counted);
        mostDrifts[pool] += sign * mostDrift;
      }
    }
  }

  private @Nullable Sample estimated(int source, int metric) {
    return isPassedOn(source) ? null : samples.sample(source, metric);
  }

  private boolean isPassedOn(int source) {
    return updates.get(source) || samples.isUpdated(source);
  }
}
