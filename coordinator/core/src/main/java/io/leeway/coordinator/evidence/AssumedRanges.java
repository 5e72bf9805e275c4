package io.leeway.coordinator.evidence;

import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.number.Range;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Where the missing members of terms are taken to be, for the terms whose expressions name the same
 * declared metrics.
 *
 * <p>Usually every source of a zone has the same ranges. A term's members in such zones that no
 * partial covers are only counted, and are listed if somebody asks. Otherwise answering would cost
 * most when a coordinator is already late, and keep it late.
 */
final class AssumedRanges {
  private final List<Metric> metrics;
  private final OutlierRegistry outliers;
  private final OutlierRegistry.Scope scope;

  /** For each zone asked about, the range of each metric if all its sources have the same. */
  private final Int2ObjectMap<Optional<List<Range>>> commonByZone;

  private final CommonRanges known;

  /** The uncovered zones that are not among the {@link #silentZones}. */
  private final BitSet otherUncoveredZones = new BitSet();

  private boolean hasSortedZones;

  /** The last result for a zone with common ranges, since a term's next zone has the same. */
  private @Nullable Common last;

  private record Common(ResolvedTerm term, List<Range> ofMetrics, Uniform ofMembers) {}

  /** The range of members that all have the same, and none of which has series for a gauge. */
  record Uniform(Range range) implements IntFunction<Range> {
    @Override
    public Range apply(int member) {
      return range;
    }
  }

  private final BitSet silentZones = new BitSet();
  private List<Range> inSilentZones = List.of();
  private final PartialMerger merger;
  private @Nullable AssumedRanges ofSeries;

  AssumedRanges(
      OutlierRegistry.Scope scope, List<Metric> metrics, PartialMerger merger, CommonRanges known) {
    this.scope = scope;
    this.merger = merger;

    this.metrics = metrics;
    this.known = known;
    this.outliers = known.outliers();
    this.commonByZone = known.of(scope, metrics);
  }

  /** Sorts the uncovered zones, which no term needs whose own zones are all covered. */
  private void sortZones() {
    if (hasSortedZones) {
      return;
    }
    hasSortedZones = true;
    otherUncoveredZones.or(merger.coveredZones());
    otherUncoveredZones.flip(0, scope.roster().zones().size());
    for (int number : otherUncoveredZones.stream().toArray()) {
      List<Range> common = commonOf(number);
      if (common != null
          && !scope.roster().zones().get(number).isOfUnenrolled()
          && (silentZones.isEmpty() || common.equals(inSilentZones))) {
        inSilentZones = common;
        silentZones.set(number);
      }
    }
    otherUncoveredZones.andNot(silentZones);
  }

  /** Returns the uncovered zones whose members must be listed one by one. */
  BitSet otherUncoveredZones() {
    sortZones();
    return otherUncoveredZones;
  }

  /**
   * Returns the uncovered zones whose sources all have the same ranges. The caller must not change
   * the set.
   */
  BitSet silentZones() {
    sortZones();
    return silentZones;
  }

  /** Returns the range of a term's members in the silent zones, of which there must be some. */
  Range inSilentZones(ResolvedTerm term) {
    return term.assumedRange(metrics, inSilentZones);
  }

  /** The same for those of them that may have series in place of a gauge. */
  Range ofSeriesInSilentZones(ResolvedTerm term) {
    AssumedRanges series = ofSeries();
    return term.assumedRangeOfSeries(
        metrics,
        series.silentZones().equals(silentZones)
            ? series.inSilentZones
            : Collections.nCopies(metrics.size(), Range.ALL));
  }

  /** Returns the range of each of some members, by its place among them. Any thread may ask. */
  IntFunction<Range> of(ResolvedTerm term, Zone zone, Positions sources) {
    List<Range> common = commonOf(zone.number());
    if (term.mayHaveSeriesForGauge(zone.commonNames())) {
      IntFunction<Range> gauges = ofEach(term, zone, sources);
      IntFunction<Range> series = ofSeries().ofEach(term, zone, sources);
      return member ->
          (term.hasSeriesForGauge(zone.member(sources.get(member))) ? series : gauges)
              .apply(member);
    } else if (common != null) {
      if (last == null || last.term() != term || !last.ofMetrics().equals(common)) {
        Range range = term.assumedRange(metrics, common);
        last = new Common(term, common, new Uniform(range));
      }
      return last.ofMembers();
    }
    return ofEach(term, zone, sources);
  }

  /** A series that was ever heard outside its range may still be, unlike a gauge. */
  private AssumedRanges ofSeries() {
    if (ofSeries == null) {
      ofSeries =
          new AssumedRanges(
              new OutlierRegistry.Scope(scope.roster(), scope.next(), true),
              metrics,
              merger,
              known);
    }
    return ofSeries;
  }

  private IntFunction<Range> ofEach(ResolvedTerm term, Zone zone, Positions sources) {
    List<IntFunction<Range>> byMetric =
        metrics.stream().map(metric -> outliers.assume(zone, metric, scope)).toList();
    return member ->
        term.assumedRange(
            metrics,
            byMetric.stream().map(ranges -> ranges.apply(sources.get(member))).toList(),
            zone.member(sources.get(member)));
  }

  private @Nullable List<Range> commonOf(int zone) {
    return commonByZone
        .computeIfAbsent(zone, number -> Optional.ofNullable(findCommon(scope.roster().zone(zone))))
        .orElse(null);
  }

  private @Nullable List<Range> findCommon(@Nullable Zone zone) {
    if (zone == null) {
      return null;
    }
    List<Range> common = new ArrayList<>(metrics.size());
    for (Metric metric : metrics) {
      Range range = outliers.assumeOfAll(zone, metric, scope);
      if (range == null) {
        return null;
      }
      common.add(range);
    }
    // The same list is quicker to compare than an equal one.
    return common.equals(inSilentZones) ? inSilentZones : common;
  }
}
