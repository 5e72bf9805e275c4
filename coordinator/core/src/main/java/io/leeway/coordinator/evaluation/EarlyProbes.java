package io.leeway.coordinator.evaluation;

import io.leeway.coordinator.admission.TimeBudget;
import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.Certifier;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.probe.ProbePlanner;
import io.leeway.coordinator.probe.ProbePlanner.Pacing;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.model.metric.Interval;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import io.leeway.model.roster.Roster;
import io.leeway.model.work.WorkMeter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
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
  private final Map<LiveTerm, Interval> ownParts = new LinkedHashMap<>();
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
    if (hasLeaders) {
      term.statistics().keepOwnPartSharp(queries.instantUs(), summary.value());
    }
    boolean isWholeSum =
        term.reduction() == Reduction.SUM
            && summary.absences().stream().noneMatch(Absence::awaited);
    if (!areAllIn && (hasLeaders || isWholeSum)) {
      ownParts.put(term, summary.value());
    }
  }

  /**
   * The term's reports are probably all in. Its answers wait for the catalog, or for members that
   * were missing at the last beat, as they do when a relay has just taken over.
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
    targets.forEach(
        (term, target) ->
            isolate(
                term, () -> planner.narrow(term, target.interval(), target.aim(pacing), pacing)));
    ownParts.forEach((term, own) -> isolate(term, () -> probeOwn(term, own, planner, pacing)));
    merged.clear();
    ownParts.clear();
  }

  private void findTargets(
      LiveTerm term, Certifier.Batch batch, Roster roster, Map<LiveTerm, ProbeTarget> targets) {
    TermResult result = batch.resultOf(term);
    if (!isAllIn(term, result)) {
      return;
    }
    overReported(term, result).ifPresent(target -> targets.merge(term, target, ProbeTarget::and));
    for (LiveGroup group : term.groups()) {
      // Only missing members or a threshold can ask more of a term than its allowance does.
      if ((result.missing() > 0 || group.query().standing().query().alert() != null)
          && group.terms().stream()
              .allMatch(
                  each -> each.metricIn(roster) >= 0 && isAllIn(each, batch.resultOf(each)))) {
        addShortfalls(group, batch, targets);
      }
    }
  }

  private void addShortfalls(
      LiveGroup group, Certifier.Batch batch, Map<LiveTerm, ProbeTarget> targets) {
    WorkMeter meter =
        meters.computeIfAbsent(group.query(), query -> time.meterFor(query.standing()));
    try {
      Shortfall.addTargets(group, batch, meter, targets);
    } catch (WorkMeter.Overrun e) {
      // A query that is this slow goes without early probes, and is judged when it is answered.
    }
  }

  private static boolean isAllIn(LiveTerm term, TermResult result) {
    TermResult last = term.statistics().latest();
    return result.summary().reporting() > 0
        && (result.isSettled() || (last != null && result.missing() <= last.missing()));
  }

  private Optional<ProbeTarget> overReported(LiveTerm term, TermResult result) {
    for (Interval shown : result.summary().partial().intervals()) {
      double allowed = term.allowance(shown, result.metric(), result.members()).ticks();
      if (shown.width() > allowed) {
        noteTooWide(term, shown.width() / allowed);
        return Optional.of(new ProbeTarget(result.summary().value(), allowedTicks(term, result)));
      }
    }
    return Optional.empty();
  }

  /**
   * A sum is at least as wide as any part, and any part may turn out to hold the leaders. What the
   * bound allows is judged by the last beat.
   */
  private void probeOwn(LiveTerm term, Interval own, ProbePlanner planner, Pacing pacing) {
    TermResult last = term.statistics().latest();
    if (last != null && own.width() > allowedTicks(term, last)) {
      noteTooWide(term, own.width() / allowedTicks(term, last));
      // The other parts are not known yet, so this one is made as narrow as it can be.
      planner.narrow(term, own, 0, pacing);
    }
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

  private static double allowedTicks(LiveTerm term, TermResult result) {
    return term.allowance(result.summary().value(), result.metric(), result.members()).ticks();
  }
}
