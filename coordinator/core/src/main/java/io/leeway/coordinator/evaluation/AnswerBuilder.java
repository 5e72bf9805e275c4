package io.leeway.coordinator.evaluation;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.evidence.Certifier;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.model.query.Alert;
import io.leeway.model.query.Query;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;

/** Drafts answers from one state of an instant's evidence, and notes which terms are too wide. */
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
  private final Set<LiveTerm> tooWide = new HashSet<>();
  private final Set<LiveTerm> undecided = new HashSet<>();

  AnswerBuilder(Certifier.Batch batch) {
    this.batch = batch;
  }

  Draft of(StandingQuery standing, List<LiveGroup> groups) {
    Query query = standing.query();
    Answer answer = batch.answer(standing, groups);
    Map<SortedMap<String, String>, Result> values = new HashMap<>();
    answer.groups().forEach(group -> values.put(group.labels(), group.estimate()));
    boolean settled = true;
    boolean narrowable = false;
    for (LiveGroup group : groups) {
      // The same, unless the query is a ratio.
      TermResult first = find(group.terms().get(0));
      TermResult last = find(group.terms().get(group.terms().size() - 1));

      if (first.missing() > 0 || last.missing() > 0) {
        settled &= first.isSettled() && last.isSettled();
      } else {
        Result estimate = values.getOrDefault(group.labels(), answer.estimate());
        narrowable |=
            estimate.reason() != Reason.NO_MEMBERS && noteShortfall(query, group, estimate);
      }
    }

    return new Draft(answer, settled && !narrowable, narrowable);
  }

  /** Of every term that a draft has used. */
  Map<LiveTerm, TermResult> termResults() {
    return termResults;
  }

  /** Whether a value that the term goes into had all its members, and still missed its bound. */
  boolean isTooWide(LiveTerm term) {
    return tooWide.contains(term);
  }

  /** Whether such a value could be on either side of an alert's threshold. */
  boolean isUndecided(LiveTerm term) {
    return undecided.contains(term);
  }

  private TermResult find(LiveTerm term) {
    return termResults.computeIfAbsent(term, batch::resultOf);
  }

  /** Returns whether the estimate falls short. */
  private boolean noteShortfall(Query query, LiveGroup group, Result estimate) {
    Alert alert = query.alert();
    boolean isWide = estimate.status() != Status.BOUNDED;
    boolean isOpen =
        alert != null && AlertState.of(alert.threshold(), estimate.range()) == AlertState.UNKNOWN;
    if (isWide) {
      tooWide.addAll(group.terms());
    }
    if (isOpen) {
      undecided.addAll(group.terms());
    }
    return isWide || isOpen;
  }
}
