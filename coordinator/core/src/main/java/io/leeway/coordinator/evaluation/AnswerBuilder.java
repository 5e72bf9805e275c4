package io.leeway.coordinator.evaluation;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.alert.Alerts;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.evidence.Certifier;
import io.leeway.coordinator.frame.ProbeTarget;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.model.work.WorkMeter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds answers from one state of an instant's evidence, and notes which terms are too wide. */
final class AnswerBuilder {
  /**
   * An answer that is true, but may be worth holding back.
   *
   * @param settled whether every group is as good as was asked, or as good as it will get
   * @param narrowable whether probes could improve some group
   */
  record Draft(Answer answer, boolean settled, boolean narrowable) {
    Draft lacking(List<String> zones) {
      return zones.isEmpty()
          ? this
          : new Draft(answer.withUnheardZones(zones), settled, narrowable);
    }
  }

  private final Certifier.Batch batch;
  private final Alerts alerts;
  private final Map<LiveTerm, TermResult> termResults = new LinkedHashMap<>();

  private final Set<LiveTerm> tooWide = new HashSet<>();
  private final Set<LiveTerm> beyondBound = new HashSet<>();
  private final Map<LiveTerm, ProbeTarget> targets = new HashMap<>();

  AnswerBuilder(Certifier.Batch batch, Alerts alerts) {
    this.alerts = alerts;
    this.batch = batch;
  }

  Draft of(StandingQuery standing, List<LiveGroup> groups, WorkMeter meter) {
    Answer answer = alerts.decide(batch.assess(standing, groups, meter));
    if (!groups.isEmpty()) {
      long reachUs = standing.query().expression().reachUs();
      answer = groups.get(0).query().fillingWindows().dated(answer, reachUs);
    }
    boolean settled = true;
    boolean narrowable = false;
    boolean isConfirmed = batch.isConfirmed(standing);
    for (LiveGroup group : groups) {
      boolean isIn = true;
      boolean isSharp = true;
      List<LiveGroup> lenders = lendersTo(group);
      for (LiveTerm term : termsOf(group, lenders)) {
        isIn &= find(term).isSettled();
        isSharp &= find(term).summary().isSharp();
      }
      boolean isFinal =
          answer.status() == Status.BOUNDED
              && standing.query().alert() == null
              && !batch.isStepOf(standing.query());
      Shortfall shortfall =
          isIn && isConfirmed && !isFinal ? Shortfall.of(group, batch, meter) : null;
      // No probe narrows sharp evidence, but another instant may do if the clocks were in doubt.
      boolean mayImprove = shortfall != null && (!isSharp || isLostToWidth(answer, shortfall));
      if (shortfall != null && mayImprove) {
        note(shortfall, group);
        if (isLostToWidth(answer, shortfall)) {
          tooWide.addAll(group.terms());
        }
        lenders.forEach(lender -> note(new Shortfall(shortfall.kind(), 0, false), lender));
      }
      narrowable |= mayImprove;
      settled &= isIn && !mayImprove;
    }
    return new Draft(answer, settled, narrowable);
  }

  /** Gives an alert's unconfirmed answer, and pages for the groups that fire all the same. */
  void offerWithPages(StandingQuery alert, List<LiveGroup> groups, Answer answer, WorkMeter meter) {
    alerts.offerUnconfirmed(answer, batch.assessByLastKnownRule(alert, groups, meter));
  }

  /** Of every term that an answer has used. */
  Map<LiveTerm, TermResult> termResults() {
    return termResults;
  }

  /**
   * Whether a value that the term goes into had enough of its members, and still missed its bound.
   */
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

  /** Returns whether an answer that has enough of its members is too wide to be acted on. */
  private static boolean isLostToWidth(Answer answer, Shortfall shortfall) {
    if (answer.reason() != null && answer.reason().isOfWidth()) {
      return shortfall.kind() == Shortfall.Kind.TOO_WIDE;
    }
    return shortfall.kind() != Shortfall.Kind.UNDECIDED
        && answer.missing() > 0
        && answer.result().coverage().tolerated()
        && !answer.mayBeActedOn();
  }

  private List<LiveGroup> lendersTo(LiveGroup group) {
    List<Certifier.Group> all = batch.lendersTo(group);
    return all.isEmpty()
        ? List.of()
        : all.stream().filter(LiveGroup.class::isInstance).map(LiveGroup.class::cast).toList();
  }

  private static List<LiveTerm> termsOf(LiveGroup group, List<LiveGroup> lenders) {
    return lenders.isEmpty()
        ? group.terms()
        : Stream.concat(Stream.of(group), lenders.stream())
            .flatMap(one -> one.terms().stream())
            .toList();
  }

  TermResult find(LiveTerm term) {
    return termResults.computeIfAbsent(term, batch::resultOf);
  }

  private void note(Shortfall shortfall, LiveGroup group) {
    if (shortfall.kind() == Shortfall.Kind.TOO_WIDE) {
      tooWide.addAll(group.terms());
    }
    if (shortfall.isFutile()) {
      return;
    }
    group
        .terms()
        .forEach(term -> targets.merge(term, shortfall.target(term, find(term)), ProbeTarget::and));
    if (shortfall.kind() != Shortfall.Kind.UNDECIDED) {
      beyondBound.addAll(group.terms());
    }
  }
}
