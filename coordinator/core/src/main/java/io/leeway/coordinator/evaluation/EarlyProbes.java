package io.leeway.coordinator.evaluation;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.Certifier;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.probe.ProbePlanner;
import io.leeway.coordinator.probe.ProbePlanner.Pacing;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.model.metric.Interval;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Probes terms that are sure to be too wide before their answers can be built. Over long links
 * there is no time for a probe after the other coordinators' partials, or the catalog's
 * confirmation, have arrived.
 */
final class EarlyProbes {
  private final RoundQueries queries;
  private final FailureListener failures;
  private final Map<LiveTerm, Interval> ownParts = new LinkedHashMap<>();
  private final Set<LiveTerm> merged = new LinkedHashSet<>();

  EarlyProbes(RoundQueries queries, FailureListener failures) {
    this.queries = queries;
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
  void probeAll(Certifier.Batch batch, ProbePlanner planner, Pacing pacing) {
    for (LiveTerm term : merged) {
      isolate(term, () -> probeMerged(term, batch.resultOf(term), planner, pacing));
    }
    ownParts.forEach((term, own) -> isolate(term, () -> probeOwn(term, own, planner, pacing)));
    merged.clear();
    ownParts.clear();
  }

  private void probeMerged(LiveTerm term, TermResult result, ProbePlanner planner, Pacing pacing) {
    TermResult last = term.statistics().latest();
    boolean isAllIn = result.isSettled() || (last != null && result.missing() <= last.missing());
    if (!isAllIn || result.summary().reporting() == 0) {
      return;
    }
    Stream.concat(overReported(term, result).stream(), besideMissing(term, result))
        .reduce(ProbeTarget::and)
        .ifPresent(target -> planner.narrow(term, target.interval(), target.aim(pacing), pacing));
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

  /** The missing move a quantile to other members, which no plan has left room for. */
  private static Stream<ProbeTarget> besideMissing(LiveTerm term, TermResult result) {
    if (result.missing() == 0 || !(term.reduction() instanceof Quantile)) {
      return Stream.empty();
    }
    return term.groups().stream()
        .filter(group -> group.isTooWideBesideMissing(term, result))
        .map(
            group ->
                Shortfall.TOO_WIDE_BESIDE_MISSING.target(group, term, result, List.of(result)));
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
