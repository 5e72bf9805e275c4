package io.leeway.coordinator.evaluation;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.SeriesResult;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.evidence.Certifier;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.model.query.Query;
import io.leeway.model.work.WorkMeter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds answers from one state of an instant's evidence, and notes which terms are too wide. */
final class AnswerBuilder {
  /**
   * An answer that is true, but may be worth holding back.
   *
   * @param settled whether every group is as good as was asked, or as good as it will get
   * @param narrowable whether probes could improve some group
   */
  record Draft(Answer answer, boolean settled, boolean narrowable) {}

  private final Certifier.Batch batch;
  private final Map<LiveTerm, TermResult> termResults = new LinkedHashMap<>();
  private final Map<LiveTerm, SeriesResult> seriesResults = new LinkedHashMap<>();
  private final Set<LiveTerm> tooWide = new HashSet<>();
  private final Set<LiveTerm> beyondBound = new HashSet<>();
  private final Map<LiveTerm, ProbeTarget> targets = new HashMap<>();

  AnswerBuilder(Certifier.Batch batch) {
    this.batch = batch;
  }

  Draft of(StandingQuery standing, List<LiveGroup> groups, WorkMeter meter) {
    Query query = standing.query();
    Answer answer = batch.answer(standing, groups, meter);

    if (!query.expression().isOfGauges()) {
      // Relays pass on server expressions as exactly as they have them, so no probe could help.
      boolean settled = true;
      for (LiveGroup group : groups) {
        for (LiveTerm term : group.terms()) {
          settled &= seriesResults.computeIfAbsent(term, batch::seriesResultOf).isSettled();
        }
      }
      return new Draft(answer, settled, false);
    }
    boolean settled = true;
    boolean narrowable = false;
    for (LiveGroup group : groups) {
      List<TermResult> terms = group.terms().stream().map(this::find).toList();

      boolean groupSettled = terms.stream().allMatch(TermResult::isSettled);
      settled &= groupSettled;
      if (groupSettled && batch.isConfirmed()) {
        Set<Shortfall> shortfalls = noteShortfalls(group, meter);
        narrowable |= !shortfalls.isEmpty();
        settled &= !Shortfall.areWorthWaitingFor(shortfalls, group, terms);
      }
    }

    return new Draft(answer, settled, narrowable);
  }

  /** Of every term that an answer has used. */
  Map<LiveTerm, TermResult> termResults() {
    return termResults;
  }

  /** Likewise, of those over server expressions. */
  Map<LiveTerm, SeriesResult> seriesResults() {
    return seriesResults;
  }

  /** Whether a value that the term goes into had all its members, and still missed its bound. */
  boolean isTooWide(LiveTerm term) {
    return tooWide.contains(term);
  }

  /** Whether probes of the term could bring some interval within its bound. */
  boolean isBeyondBound(LiveTerm term) {
    return beyondBound.contains(term);
  }

  /** Null unless probes of the term could better some value. */
  @Nullable ProbeTarget targetOf(LiveTerm term) {
    return targets.get(term);
  }

  private TermResult find(LiveTerm term) {
    return termResults.computeIfAbsent(term, batch::resultOf);
  }

  private Set<Shortfall> noteShortfalls(LiveGroup group, WorkMeter meter) {
    Set<Shortfall> shortfalls = Shortfall.addTargets(group, batch, meter, targets);
    if (shortfalls.stream().anyMatch(shortfall -> shortfall != Shortfall.UNDECIDED)) {
      beyondBound.addAll(group.terms());
    }
    if (shortfalls.contains(Shortfall.TOO_WIDE)) {
      tooWide.addAll(group.terms());
    }
    return shortfalls;
  }
}
