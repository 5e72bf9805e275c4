package io.leeway.coordinator.evidence;

import io.leeway.coordinator.evidence.Partial.Covered;
import io.leeway.link.evidence.Newcomer;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Applicants;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.number.Range;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Where one instant's applicants are taken to be. One that its own zone's evidence of the instant
 * names is treated like any missing member. Any other may have been heard outside its ranges, so
 * none is assumed of it.
 */
final class ApplicantRanges {
  private final Roster roster;
  private final Applicants applicants;

  /** By position among the applicants. */
  private final Map<Integer, Newcomer> named = new HashMap<>();

  ApplicantRanges(Roster roster, Applicants applicants, PartialMerger merger) {
    this.roster = roster;
    this.applicants = applicants;
    for (Covered zone : applicants == Applicants.NONE ? List.<Covered>of() : merger.covered()) {
      for (Newcomer newcomer : zone.newcomers()) {
        int position = applicants.positionOfNewcomer(newcomer.id(), zone.zone());
        if (position >= 0
            && applicants.zone().member(position).fingerprint() == newcomer.fingerprint()) {
          named.put(position, newcomer);
        }
      }
    }
  }

  /**
   * Returns the range of each of a term's applicants, by its place among them. Any thread may ask.
   */
  IntFunction<Range> of(ResolvedTerm term, Positions pending) {
    List<Metric> metrics = term.declaredIn(roster);
    Range open = openRangeOf(term);
    Map<List<Range>, Range> distinct = new HashMap<>();
    Map<Integer, Range> byPlace = new HashMap<>();
    for (int place = 0; place < pending.size(); place++) {
      int position = pending.get(place);
      Newcomer newcomer = named.get(position);
      if (newcomer != null && !term.hasSeriesForGauge(applicants.zone().member(position))) {
        List<Range> own = metrics.stream().map(one -> rangeOf(newcomer, position, one)).toList();
        byPlace.put(place, distinct.computeIfAbsent(own, first -> term.assumedRange(metrics, own)));
      }
    }
    return place -> byPlace.getOrDefault(place, open);
  }

  /**
   * Returns the ranges of some of a zone's members. One that the inventory expects, and that has
   * applied, may have told of a higher limit or of a value outside, and nothing is then assumed.
   */
  IntFunction<Range> allowingFor(
      ResolvedTerm term, Zone zone, Positions sources, IntFunction<Range> assumed) {
    if (!zone.isOfUnenrolled() || applicants == Applicants.NONE) {
      return assumed;
    }
    Map<Integer, Range> wider = new HashMap<>();
    for (int place = 0; place < sources.size(); place++) {
      int position = applicants.zone().positionOf(zone.member(sources.get(place)).id());
      if (position >= 0
          && !assumed.apply(place).contains(of(term, Positions.only(position)).apply(0))) {
        wider.put(place, openRangeOf(term));
      }
    }
    return place -> wider.getOrDefault(place, assumed.apply(place));
  }

  private Range openRangeOf(ResolvedTerm term) {
    List<Metric> metrics = term.declaredIn(roster);
    return term.assumedRange(metrics, Collections.nCopies(metrics.size(), Range.ALL));
  }

  private Range rangeOf(Newcomer newcomer, int position, Metric metric) {
    Range own = applicants.zone().assumedRanges(metric).get(position);
    return newcomer.widen(roster.metricIndex(metric.name()), own);
  }
}
