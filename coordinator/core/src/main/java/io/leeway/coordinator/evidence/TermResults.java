package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Assumption.OfGauge;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.MissingMembers.Part;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.SeriesResult;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.Certifier.AbsentZones;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.reduction.AssumedValues;
import io.leeway.model.reduction.Readings;
import io.leeway.model.reduction.UniformValues;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Completes the merged partials of one instant with the members that they lack. It must not be kept
 * while partials arrive.
 */
final class TermResults {
  /** Many terms lack the same members of a zone. */
  private record Key(int zone, Positions sources, int metric) {}

  private final long instantUs;
  private final long expiresUs;
  private final Roster roster;
  private final PartialMerger merger;
  private final OutlierRegistry outliers;
  private final AbsentZones absentZones;
  private final Map<ResolvedTerm, TermResult> results = new HashMap<>();
  private final Map<ResolvedTerm, SeriesResult> seriesResults = new HashMap<>();
  private final Map<Key, AssumedValues> assumptions = new HashMap<>();
  private final Map<Integer, SilentZones> silentByMetric = new HashMap<>();

  /** By metric and zone: the range in which all its sources are taken to be, if there is one. */
  private final Map<Integer, @Nullable Interval[]> commonRanges = new HashMap<>();

  TermResults(
      long instantUs,
      long expiresUs,
      Roster roster,
      PartialMerger merger,
      OutlierRegistry outliers,
      AbsentZones absentZones) {
    if (!merger.countsOnly(roster)) {
      throw new IllegalStateException("the partials are those of another roster");
    }
    this.instantUs = instantUs;
    this.expiresUs = expiresUs;
    this.roster = roster;
    this.merger = merger;
    this.outliers = outliers;
    this.absentZones = absentZones;
  }

  TermResult of(ResolvedTerm term) {
    return results.computeIfAbsent(term, absent -> complete(term, merger.merge(term)));
  }

  /** Of a term over a server expression. */
  SeriesResult seriesOf(ResolvedTerm term) {
    return seriesResults.computeIfAbsent(term, this::completeSeries);
  }

  /** From a summary that another coordinator has merged; null if it had other zones' partials. */
  @Nullable TermResult of(ResolvedTerm term, TermSummary merged) {
    MemberSet scope = term.resolveMembers(roster);
    int listed = merged.reporting() + merged.givenUp();
    boolean fits =
        merged.reporting() == scope.members() || listed == scope.membersIn(merger.coveredZones());
    return fits ? complete(term, merged) : null;
  }

  private SeriesResult completeSeries(ResolvedTerm term) {
    TermSummary summary = merger.merge(term);
    MemberSet scope = term.resolveMembers(roster);
    boolean complete = summary.reporting() == scope.members();
    List<Absence> absences = complete ? List.of() : absences(summary, scope, new BitSet());
    int listed = absences.stream().mapToInt(absence -> absence.sources().size()).sum();
    boolean listsAll = summary.reporting() + listed == scope.members();
    IntFunction<Range> ofMissing =
        metric -> {
          Interval widest = listsAll ? widestRange(absences, metric) : widestRange(scope, metric);
          return roster.metrics().get(metric).rangeOfOne(widest);
        };
    return SeriesResults.of(term, roster, summary, absences, ofMissing);
  }

  private TermResult complete(ResolvedTerm term, TermSummary summary) {
    MemberSet scope = term.resolveMembers(roster);
    int index = term.metricIn(roster);
    Metric metric = roster.metrics().get(index);
    int missing = scope.members() - summary.reporting();
    if (missing == 0) {
      return TermResult.complete(instantUs, expiresUs, metric, summary);
    }
    List<Part> parts = new ArrayList<>();
    List<Readings> assumed = new ArrayList<>();
    SilentZones silent =
        silentByMetric.computeIfAbsent(
            index, first -> new SilentZones(roster, metric, merger, outliers));
    UniformValues inSilentZones = silent.assume(scope);
    if (inSilentZones.size() > 0) {
      assumed.add(inSilentZones);
    }
    int elsewhere = missing - inSilentZones.size();
    int unlisted = elsewhere;
    int givenUp = absentZones == AbsentZones.AWAITED ? 0 : inSilentZones.size();
    for (Absence absence : absences(summary, scope, silent.zones())) {
      Zone zone = roster.zones().get(absence.zone());
      AssumedValues values = assume(zone, absence.sources(), index);
      parts.add(new Part(zone, absence.sources(), absence.reason(), new OfGauge(metric, values)));
      assumed.add(values);
      unlisted -= values.size();
      givenUp += absence.awaited() ? 0 : values.size();
    }
    if (unlisted < 0) {
      throw new IllegalStateException("more members were counted than " + term.term() + " has");
    } else if (unlisted > 0) {
      Interval anyMember = widestRange(scope, index);
      assumed.add(new AssumedValues(unlisted, member -> anyMember));
    }
    return new TermResult(
        instantUs,
        expiresUs,
        metric,
        scope.members(),
        summary,
        MissingMembers.ofDisjoint(
            List.of(
                new MissingMembers(elsewhere, parts), silent.list(scope, inSilentZones.size()))),
        assumed,
        givenUp == missing);
  }

  /**
   * Those that the partials list, and those in zones that no partial covers, but for some zones.
   */
  private List<Absence> absences(TermSummary summary, MemberSet scope, BitSet except) {
    BitSet accounted = merger.coveredZones();
    accounted.or(except);
    List<Absence> absences = new ArrayList<>(summary.absences());
    boolean awaited = absentZones == AbsentZones.AWAITED;
    for (Slice slice : scope.slicesOutside(accounted)) {
      int zone = slice.zone().number();
      absences.add(
          slice.zone().isOfUnenrolled()
              ? new Absence(zone, slice.positions(), Reason.NOT_ENROLLED, false)
              : new Absence(zone, slice.positions(), Reason.ZONE_SILENT, awaited));
    }
    return absences;
  }

  /** A partial may cover a zone and have no summary yet. Then it is not known who is missing. */
  private Interval widestRange(MemberSet scope, int metric) {
    return scope
        .zoneNumbers()
        .intStream()
        .mapToObj(zone -> widestRangeIn(zone, scope, metric))
        .reduce(Interval::hull)
        .orElseThrow();
  }

  private Interval widestRange(List<Absence> absences, int metric) {
    return absences.stream()
        .filter(absence -> absence.sources().size() > 0)
        .map(absence -> assume(roster.zones().get(absence.zone()), absence.sources(), metric))
        .map(AssumedValues::hull)
        .reduce(Interval::hull)
        .orElseThrow();
  }

  private Interval widestRangeIn(int zone, MemberSet scope, int metric) {
    Interval common = commonRanges.computeIfAbsent(metric, this::findCommonRanges)[zone];
    if (common != null) {
      return common;
    }
    Slice slice = requireNonNull(scope.slice(zone));
    return assume(slice.zone(), slice.positions(), metric).hull();
  }

  private @Nullable Interval[] findCommonRanges(int metric) {
    return roster.zones().stream()
        .map(zone -> outliers.assumeOfAll(zone, roster.metrics().get(metric)))
        .toArray(Interval[]::new);
  }

  private AssumedValues assume(Zone zone, Positions sources, int metric) {
    return assumptions.computeIfAbsent(
        new Key(zone.number(), sources, metric),
        key -> outliers.assume(zone, sources, roster.metrics().get(metric)));
  }
}
