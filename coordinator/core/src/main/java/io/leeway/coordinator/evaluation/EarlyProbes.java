package io.leeway.coordinator.evaluation;

import io.leeway.coordinator.admission.TimeBudget;
import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.Certifier;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.frame.ProbeTarget;
import io.leeway.coordinator.probe.ProbePlanner;
import io.leeway.coordinator.probe.ProbePlanner.Pacing;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.TopK;
import io.leeway.model.roster.Roster;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Probes terms that are sure to be too wide before their answers can be built. Over long links
 * there is no time for a probe after the other coordinators' partials, or the catalog's
 * confirmation, have arrived.
 */
final class EarlyProbes {
  private final RoundQueries queries;
  private final TimeBudget time;
  private final FailureListener failures;
  private final Map<LiveTerm, KeyedSummary> ownParts = new LinkedHashMap<>();
  private final Set<LiveTerm> merged = new LinkedHashSet<>();
  private final Map<LiveQuery, WorkMeter> meters = new HashMap<>();

  EarlyProbes(RoundQueries queries, TimeBudget time, FailureListener failures) {
    this.queries = queries;
    this.time = time;
    this.failures = failures;
  }

  /**
   * This coordinator has summarised the term over all its zones, and is short of time. Its own
   * leaders must then be sharp, since it would learn too late that another's have fallen behind.
   *
   * @param areAllIn whether the other coordinators' members are accounted for too
   */
  void onOwnSummary(LiveTerm term, TermSummary summary, boolean areAllIn) {
    if (summary.reporting() == 0) {
      return;
    }
    boolean hasLeaders = term.reduction() instanceof Extreme || term.reduction() instanceof TopK;
    Range pivot = hasLeaders ? term.pivotOf(summary.values()) : null;
    if (pivot != null && !pivot.isOpen()) {
      term.statistics().keepOwnPartSharp(queries.instantUs(), pivot);
    }
    boolean isWholeSum =
        term.question().combination() == Combination.SUM
            && !term.isCoarse()
            && summary.absences().stream().noneMatch(Absence::awaited);
    if (!areAllIn && !summary.isSharp() && (hasLeaders || isWholeSum)) {
      ownParts.put(term, summary.values());
    }
  }

  /**
   * The term's reports are probably all in. Its answers wait for the catalog, for a zone's list, or
   * for members that were missing at the last beat, as they do when a relay has just taken over.
   */
  void onMerged(LiveTerm term) {
    merged.add(term);
  }

  boolean isEmpty() {
    return ownParts.isEmpty() && merged.isEmpty();
  }

  /** Looks at the terms that were added since the last call. */
  void probeAll(Certifier.Batch batch, Roster roster, ProbePlanner planner, Pacing pacing) {
    Map<LiveTerm, ProbeTarget> targets = new LinkedHashMap<>();
    for (LiveTerm term : merged) {
      isolate(term, () -> findTargets(term, batch, roster, targets));
    }
    targets.forEach((term, target) -> isolate(term, () -> planner.narrow(term, target, pacing)));
    ownParts.forEach((term, own) -> isolate(term, () -> probeOwn(term, own, planner, pacing)));
    merged.clear();
    ownParts.clear();
  }

  private void findTargets(
      LiveTerm term, Certifier.Batch batch, Roster roster, Map<LiveTerm, ProbeTarget> targets) {
    TermResult result = batch.resultOf(term);
    if (!isAllIn(term, result) || result.summary().isSharp()) {
      return;
    }
    boolean isTooWide =
        isTooWide(term, result.overReported()) || mayHideALeader(term, result.overReported());
    boolean mayNeedMore = isTooWide || mayFitBesideMissing(term, result);
    for (LiveGroup group : term.groups()) {
      // Only missing members or a threshold can ask more of a term than its allowance does.
      if ((mayNeedMore || group.query().standing().query().alert() != null)
          && areAllIn(group, batch, roster)) {
        addTargets(group, batch, targets);
      }
    }
  }

  /** Where missing members leave a value open, only the reported one can meet its bound. */
  private static boolean mayFitBesideMissing(LiveTerm term, TermResult result) {
    if (result.missing() == 0 || term.reduction() instanceof Quantile) {
      return result.missing() > 0;
    }
    KeyedSummary all = result.overAll();
    for (int cell = 0; cell < all.size(); cell++) {
      if (Double.isFinite(all.hi(cell) - all.lo(cell))) {
        return true;
      }
    }
    return false;
  }

  private static boolean areAllIn(LiveGroup group, Certifier.Batch batch, Roster roster) {
    for (LiveTerm term : group.terms()) {
      if (!term.existsIn(roster) || !isAllIn(term, batch.resultOf(term))) {
        return false;
      }
    }
    return true;
  }

  private void addTargets(
      LiveGroup group, Certifier.Batch batch, Map<LiveTerm, ProbeTarget> targets) {
    WorkMeter meter =
        meters.computeIfAbsent(group.query(), query -> time.meterFor(query.standing()));
    try {
      Shortfall shortfall = Shortfall.of(group, batch, meter);
      if (shortfall != null && !shortfall.isFutile()) {
        group
            .terms()
            .forEach(
                term ->
                    targets.merge(
                        term, shortfall.target(term, batch.resultOf(term)), ProbeTarget::and));
      }
    } catch (WorkMeter.Overrun e) {
      // A query that is this slow goes without early probes, and is judged when it is answered.
    }
  }

  private static boolean isAllIn(LiveTerm term, TermResult result) {
    TermResult last = term.statistics().latest();
    return result.summary().reporting() > 0
        && (result.isSettled() || (last != null && result.missing() <= last.missing()));
  }

  /** A sum is at least as wide as any part, and any part may turn out to hold the leaders. */
  private void probeOwn(LiveTerm term, KeyedSummary own, ProbePlanner planner, Pacing pacing) {
    TermResult last = term.statistics().latest();
    Range part = term.pivotOf(own);
    if (last != null && part != null && term.pivotOf(last.overReported()) != null) {
      double allowed =
          term.allowance().widthOf(last.overReported(), term.foremostFirst(last.overReported())[0]);
      double width = term.leadersOf(own).stream().mapToDouble(Range::width).max().orElse(0);
      if (allowed > 0 && width > allowed) {
        noteTooWide(term, width / allowed);
        // The other parts are not known yet, so this one is made as narrow as it can be.
        planner.narrow(term, new ProbeTarget(Key.NONE, part, 0), pacing);
      }
    }
  }

  private boolean isTooWide(LiveTerm term, KeyedSummary values) {
    double share = term.allowance().shareUsedBy(values);
    if (share > 1) {
      noteTooWide(term, share);
    }
    return !(share <= 1);
  }

  /** Returns whether a key that no zone has listed may be ahead of a ranking's last leader. */
  private static boolean mayHideALeader(LiveTerm term, KeyedSummary values) {
    KeyedValue unlisted = values.unlisted();
    if (unlisted == null) {
      return false;
    }
    Range last = term.pivotOf(values);
    return last != null && unlisted.lo() < last.lo() && last.hi() < unlisted.hi();
  }

  private void noteTooWide(LiveTerm term, double excess) {
    if (queries.isBeat()) {
      term.statistics().onWidth(queries.instantUs(), false, excess);
    }
  }

  private void isolate(LiveTerm term, Runnable work) {
    try {
      work.run();
    } catch (RuntimeException e) {
      failures.onFailure("narrowing " + term.term(), e);
    }
  }
}
