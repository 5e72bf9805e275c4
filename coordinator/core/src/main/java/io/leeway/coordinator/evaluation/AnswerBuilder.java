package io.leeway.coordinator.evaluation;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.model.metric.Range;
import io.leeway.model.query.Alert;
import io.leeway.model.query.Query;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Drafts answers from one state of an instant's evidence, and notes which terms let them down. */
final class AnswerBuilder {
  /**
   * An answer that is true, but may be worth holding back.
   *
   * @param ripe whether every group is as good as was asked, or as good as it will get
   * @param narrowable whether probes could better some group
   */
  record Draft(Answer answer, boolean ripe, boolean narrowable) {}

  private final long instantUs;
  private final long expiresUs;
  private final Timetable timetable;
  private final Function<LiveTerm, TermResult> finder;
  private final Map<LiveTerm, TermResult> termResults = new LinkedHashMap<>();
  private final Set<LiveTerm> tooWide = new HashSet<>();
  private final Set<LiveTerm> undecided = new HashSet<>();

  AnswerBuilder(
      long instantUs, long expiresUs, Timetable timetable, Function<LiveTerm, TermResult> finder) {
    this.instantUs = instantUs;
    this.expiresUs = expiresUs;
    this.timetable = timetable;
    this.finder = finder;
  }

  Draft of(StandingQuery standing, List<LiveGroup> groups) {
    Query query = standing.query();
    List<Answer.Group> estimates = new ArrayList<>(groups.size());
    boolean ripe = true;
    boolean narrowable = false;
    // A sum of no members is 0, but that is more likely a mistake in the selector than good news.
    boolean hasMembers =
        groups.stream().anyMatch(group -> find(group.terms().get(0)).members() > 0);
    for (LiveGroup group : groups) {
      // The same, unless the query is a ratio.
      TermResult first = find(group.terms().get(0));
      TermResult last = find(group.terms().get(group.terms().size() - 1));
      Result estimate = estimate(query, group, first, last);
      Alert alert = query.alert();
      if (alert != null) {
        Range evidence = hasMembers ? estimate.range() : null;
        estimate =
            estimate.withAlert(group.alertHistory().observe(alert, evidence, instantUs, timetable));
      }
      estimates.add(new Answer.Group(group.labels(), estimate));
      if (first.missing() > 0 || last.missing() > 0) {
        ripe &= first.isSettled() && last.isSettled();
      } else if (estimate.reason() != Reason.NO_MEMBERS) {
        narrowable |= blame(query, group, estimate);
      }
    }
    Answer answer = Answer.of(standing, instantUs, expiresUs, estimates);
    return new Draft(answer, ripe && !narrowable, narrowable);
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
    return termResults.computeIfAbsent(term, finder);
  }

  private static Result estimate(Query query, LiveGroup group, TermResult first, TermResult last) {
    return group.terms().size() > 1
        ? first.estimateOver(last, query.bound())
        : first.estimate(query);
  }

  /** Returns whether the estimate falls short. */
  private boolean blame(Query query, LiveGroup group, Result estimate) {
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
