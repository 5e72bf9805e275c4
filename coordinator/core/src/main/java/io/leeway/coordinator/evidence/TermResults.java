package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Assumption;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.MissingMembers.Part;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.Certifier.AbsentZones;
import io.leeway.coordinator.membership.UndescribedMembers;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.membership.UndescribedRun;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.TopK;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.MemberSetCache;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.AnswerTimes;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Completes the merged partials of one instant with the members that they lack. It must not be kept
 * while partials arrive.
 */
final class TermResults {
  /** The same ranges are assumed for all terms of one kind. */
  private record Kind(List<Metric> metrics, boolean ofSeries) {}

  private record Members(MemberSetCache ofSelector, String withMetric) {}

  private static final boolean[] FALSE_FIRST = {false, true};

  private final long instantUs;
  private final Roster roster;
  private final Roster next;
  private final UndescribedMembers undescribed;
  private final PartialMerger merger;
  private final CommonRanges commonRanges;
  private final AbsentZones absentZones;
  private final Map<ResolvedTerm, TermResult> results = new Object2ObjectOpenHashMap<>();
  private final Map<Members, Positions> runsByMembers = new HashMap<>();
  private final Map<Kind, AssumedRanges> assumedByKind = new HashMap<>();
  private @Nullable KnownReports lastReports;

  TermResults(
      long instantUs,
      Roster roster,
      Roster next,
      UndescribedMembers undescribed,
      PartialMerger merger,
      CommonRanges commonRanges,
      AbsentZones absentZones) {
    if (!merger.countsOnly(roster)) {
      throw new IllegalStateException("the partials are those of another roster");
    }
    this.instantUs = instantUs;
    this.roster = roster;
    this.next = next;
    this.undescribed = undescribed;
    this.merger = merger;
    this.commonRanges = commonRanges;
    this.absentZones = absentZones;
  }

  TermResult of(ResolvedTerm term) {
    TermResult result = results.get(term);
    if (result == null) {
      MemberSet scope = term.resolveMembers(roster);
      result = complete(term, scope, summaryOf(term, scope), MissingMembers.NONE);
      results.put(term, result);
    }
    return result;
  }

  private TermSummary summaryOf(ResolvedTerm term, MemberSet scope) {
    TermSummary merged = merger.mergeNamingAll(term, scope);
    return term.isOfLeases
        ? LeaseSeries.of(term.term(), scope.slicesIn(merger.coveredZones()), merged)
        : merged;
  }

  /** Returns the members of a term of leases that may be silent, in the zones that are heard. */
  Set<String> unheardOf(ResolvedTerm term) {
    return LeaseSeries.unheardIn(merger.mergeNamingAll(term, term.resolveMembers(roster)), roster);
  }

  /** The same with some more missing members, of which nothing is assumed. */
  TermResult withGuests(ResolvedTerm term, MissingMembers guests) {
    return guests.count() == 0
        ? of(term)
        : complete(term, term.resolveMembers(roster), of(term).summary(), guests);
  }

  /** Returns the undescribed runs that one term misses, of servers that another does not. */
  MissingMembers runsBeyond(Term term, ResolvedTerm other) {
    Positions runs = undescribed.missedBy(term, other.term());
    List<Part> parts = new ArrayList<>();
    for (boolean isDuplicate : FALSE_FIRST) {
      Positions some = runs.where(position -> undescribed.isDuplicate(position) == isDuplicate);
      if (some.size() > 0) {
        parts.add(
            new Part(
                undescribed.zone(), some, reasonOf(isDuplicate), other.assuming(run -> Range.ALL)));
      }
    }
    return new MissingMembers(runs.size(), parts);
  }

  /** Many terms have one selector, and so miss the same runs. */
  private Positions runsMissedBy(ResolvedTerm term) {
    if (undescribed.zone().size() == 0) {
      return Positions.NONE;
    }
    return runsByMembers.computeIfAbsent(
        new Members(term.membership(), term.metricOfMembers()),
        first -> undescribed.missedBy(term.term()));
  }

  private static Reason reasonOf(boolean isDuplicate) {
    return isDuplicate ? Reason.DUPLICATE_SOURCE : Reason.NOT_ENROLLED;
  }

  /**
   * Completes a summary that another coordinator has merged. It returns null if that one had other
   * zones' partials.
   */
  @Nullable TermResult of(ResolvedTerm term, TermSummary merged) {
    MemberSet scope = term.resolveMembers(roster);
    int listed = merged.reporting() + merged.givenUp();
    boolean lacksNobody = merged.reporting() == scope.members() && runsMissedBy(term).size() == 0;
    boolean fits = lacksNobody || listed == scope.membersIn(merger.coveredZones());
    return fits ? complete(term, scope, merged, MissingMembers.NONE) : null;
  }

  /** Completes such a summary whoever it lacks, as if all of them were in their usual range. */
  TermResult guess(ResolvedTerm term, TermSummary merged) {
    int members = term.resolveMembers(roster).members() - merged.withNone();
    MissingMembers missing =
        new MissingMembers(Math.max(0, members - merged.reporting()), List.of());
    MissingValues values = new MissingValues(term, merger.summariser());
    KeyedSummary overReported = values.with(merged.values());
    if (missing.count() > 0) {
      values.add(term.usualRange(roster), missing.count());
    }
    return new TermResult(
        instantUs,
        members,
        merged,
        missing,
        true,
        values.with(merged.values()),
        overReported,
        values.countsWith(merged));
  }

  /**
   * Adds the members that the summary lists as absent, those in zones that it does not cover, the
   * undescribed runs and the guests.
   */
  private TermResult complete(
      ResolvedTerm term, MemberSet scope, TermSummary summary, MissingMembers guests) {
    Positions pending = runsMissedBy(term);
    int members = scope.members() - summary.withNone() + pending.size() + guests.count();
    int missing = members - summary.reporting();
    MissingValues values = new MissingValues(term, merger.summariser());
    KeyedSummary overReported = values.with(summary.values());
    if (missing == 0) {
      return new TermResult(
          instantUs,
          members,
          summary,
          MissingMembers.NONE,
          true,
          overReported,
          overReported,
          values.countsWith(summary));
    }
    AssumedRanges assumed =
        assumedByKind.computeIfAbsent(
            new Kind(term.declaredIn(roster), !term.term().isOfGauge()), this::assume);
    boolean isAllCovered = summary.accountedFor() == scope.members();
    MissingMembers inSilentZones =
        isAllCovered ? MissingMembers.NONE : addSilentZones(term, assumed, values);
    BitSet otherZones = isAllCovered ? new BitSet(0) : assumed.otherUncoveredZones();
    int elsewhere = missing - inSilentZones.count();
    int unlisted = elsewhere - pending.size() - guests.count();
    int givenUp =
        pending.size()
            + guests.count()
            + (absentZones == AbsentZones.AWAITED ? 0 : inSilentZones.count());
    List<Absence> absences = blamingLateZones(term, absences(summary, scope, otherZones));
    List<Part> parts = new ArrayList<>(absences.size() + 1);
    for (Absence absence : absences) {
      Zone zone = roster.zones().get(absence.zone());
      IntFunction<Range> ranges =
          allowingForRuns(term, zone, absence.sources(), assumed.of(term, zone, absence.sources()));
      values.add(zone, absence.sources(), ranges);
      parts.add(
          new Part(
              zone,
              absence.sources(),
              absence.reason(),
              term.assuming(ranges),
              absence.awaited(),
              absence.wereHeard(),
              absence.areUnread(),
              absence.areUnread() && hasNoSeries(term, overReported),
              absence.overflow()));
      unlisted -= absence.sources().size();
      givenUp += absence.awaited() ? 0 : absence.sources().size();
    }
    if (unlisted != 0) {
      throw new IllegalStateException(
          "the counted and the absent are not the members of " + term.term());
    }
    if (absentZones == AbsentZones.SILENT
        && (inSilentZones.count() > 0 || isAnyEnrolled(scope, otherZones))) {
      values.addUnknownServers(roster, scope.members());
    }
    if (pending.size() > 0) {
      parts.addAll(addRuns(term, pending, values));
    }
    for (Part part : guests.parts()) {
      values.addSeries(Range.ALL, part.sources().size());
      Assumption none = term.assuming(member -> Range.ALL);
      parts.add(new Part(part.zone(), part.sources(), part.reason(), none));
    }
    MissingMembers all = new MissingMembers(elsewhere, parts);
    all = inSilentZones.count() == 0 ? all : MissingMembers.ofDisjoint(List.of(all, inSilentZones));
    return new TermResult(
        instantUs,
        members,
        summary,
        guests.count() == 0 ? all : all.withRepeats(),
        givenUp == missing,
        values.with(summary.values()),
        overReported,
        values.countsWith(summary),
        lastReports().of(term, all));
  }

  private static boolean isAnyEnrolled(MemberSet scope, BitSet zones) {
    return !zones.isEmpty()
        && scope.slicesIn(zones).stream().anyMatch(slice -> !slice.zone().isOfUnenrolled());
  }

  /** Returns the last reports of the servers that would be a term's members but for maintenance. */
  KeyedSummary inMaintenance(ResolvedTerm term) {
    return lastReports().inMaintenance(term, roster);
  }

  private KnownReports lastReports() {
    if (lastReports == null) {
      lastReports = merger.lastReportsAt(instantUs);
    }
    return lastReports;
  }

  /** An alert's listing has only the series at fault, so an empty one shows nothing. */
  private static boolean hasNoSeries(ResolvedTerm term, KeyedSummary reported) {
    return reported.size() == 0
        && !reported.hasRest()
        && !(term.term().reduction() instanceof TopK);
  }

  private AssumedRanges assume(Kind kind) {
    return new AssumedRanges(
        new OutlierRegistry.Scope(roster, next, kind.ofSeries()),
        kind.metrics(),
        merger,
        commonRanges);
  }

  /** Adds the term's undescribed runs to the missing values, and returns them. */
  private List<Part> addRuns(ResolvedTerm term, Positions runs, MissingValues values) {
    List<Part> parts = new ArrayList<>(1);
    for (boolean isDuplicate : FALSE_FIRST) {
      Positions some = runs.where(position -> undescribed.isDuplicate(position) == isDuplicate);
      if (some.size() > 0) {
        Range[] ranges = new Range[some.size()];
        for (int place = 0; place < ranges.length; place++) {
          ranges[place] = rangeOf(term, undescribed.runsAt(some.get(place)));
          values.add(undescribed.zone().member(some.get(place)), ranges[place], false);
        }
        Assumption assumed = term.assuming(place -> ranges[place]);
        parts.add(new Part(undescribed.zone(), some, reasonOf(isDuplicate), assumed));
      }
    }
    return parts;
  }

  /**
   * Widens the ranges of some missing members to hold those of the runs that their records stand
   * for.
   */
  private IntFunction<Range> allowingForRuns(
      ResolvedTerm term, Zone zone, Positions sources, IntFunction<Range> assumed) {
    if (!undescribed.hasRunsBehind(zone, sources)) {
      return assumed;
    }
    List<Range> ranges = new ArrayList<>();
    for (int place = 0; place < sources.size(); place++) {
      List<UndescribedRun> runs =
          undescribed.runsBehind(zone.member(sources.get(place)).id(), term.term());
      ranges.add(
          runs.isEmpty() ? assumed.apply(place) : assumed.apply(place).hull(rangeOf(term, runs)));
    }
    return ranges::get;
  }

  /** Returns where the value of a server that has these runs is taken to be. */
  private Range rangeOf(ResolvedTerm term, List<UndescribedRun> runs) {
    List<Metric> metrics = term.declaredIn(roster);
    Range all = null;
    for (UndescribedRun run : runs) {
      List<Range> ranges = new ArrayList<>(metrics.size());
      for (Metric metric : metrics) {
        ranges.add(run.assumedRange(metric));
      }
      Range own = term.assumedRange(metrics, ranges, run.member());
      all = all == null ? own : all.hull(own);
    }
    return requireNonNull(all);
  }

  /** Adds the term's members in the silent zones to the missing values, and returns them. */
  private MissingMembers addSilentZones(
      ResolvedTerm term, AssumedRanges assumed, MissingValues values) {
    MemberSet scope = term.resolveMembers(roster);
    BitSet zones = assumed.silentZones();
    int members = scope.membersIn(zones);
    if (members == 0) {
      return MissingMembers.NONE;
    }
    Range range = assumed.inSilentZones(term);
    int series = term.countReadAsSeries(roster, zones);
    Range ofSeries = series == 0 ? range : assumed.ofSeriesInSilentZones(term);
    if (series > 0) {
      values.addSeries(ofSeries, series);
    }
    if (series < members) {
      values.add(range, members - series);
    }
    return MissingMembers.listedLater(
        members,
        () -> scope.findSlicesIn(zones).map(slice -> silentPart(term, slice, range, ofSeries)));
  }

  private static Part silentPart(ResolvedTerm term, Slice slice, Range usual, Range ofSeries) {

    IntFunction<Range> ranges =
        member ->
            term.hasSeriesForGauge(slice.zone().member(slice.positions().get(member)))
                ? ofSeries
                : usual;
    return new Part(slice.zone(), slice.positions(), Reason.ZONE_SILENT, term.assuming(ranges));
  }

  /** Only a new term is warming up where it has no tally. Any other's zone is late. */
  private List<Absence> blamingLateZones(ResolvedTerm term, List<Absence> absences) {
    boolean isAnyUntallied = false;
    for (Absence absence : absences) {
      isAnyUntallied |= absence.areUntallied();
    }
    if (!isAnyUntallied || term.sinceUs() >= instantUs - AnswerTimes.NEW_TERM_US) {
      return absences;
    }
    return absences.stream()
        .map(
            some ->
                some.areUntallied()
                    ? new Absence(some.zone(), some.sources(), Reason.ZONE_SILENT, true)
                    : some)
        .toList();
  }

  /** Returns those that the partials list, and those in some zones that no partial covers. */
  private List<Absence> absences(TermSummary summary, MemberSet scope, BitSet uncovered) {
    List<Absence> absences = new ArrayList<>(summary.absences());
    absences.removeIf(Absence::haveNone);
    boolean awaited = absentZones == AbsentZones.AWAITED;
    for (Slice slice : uncovered.isEmpty() ? List.<Slice>of() : scope.slicesIn(uncovered)) {
      int zone = slice.zone().number();
      absences.add(
          slice.zone().isOfUnenrolled()
              ? new Absence(zone, slice.positions(), Reason.NOT_ENROLLED, false)
              : new Absence(zone, slice.positions(), Reason.ZONE_SILENT, awaited));
    }
    return absences;
  }
}
