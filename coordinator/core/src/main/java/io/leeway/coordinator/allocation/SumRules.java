package io.leeway.coordinator.allocation;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.terms.Allowance;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermStatistics;
import io.leeway.link.evidence.Rule;
import io.leeway.link.evidence.Slack;
import io.leeway.model.reduction.HistogramSum;
import io.leeway.model.roster.MemberSet;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One sum's part in a plan: a budget for each key that matters, and then the rules that its
 * subjects have from them.
 */
final class SumRules {
  /**
   * Estimates start from the middle of an answer, so a cell that is a whole sum gets only this
   * share of its bound. The errors of several cells mostly cancel, and add up as their square root.
   */
  private static final double USUAL_ERROR = 0.4;

  /**
   * A cell's noise counts in a claim for width up to this multiple of what the whole sum is
   * allowed.
   */
  private static final double MOST_DEMAND = 1;

  /** A key that has no budget has no more than this share of its value as its slack. */
  private static final float MOST_FOR_OTHERS = 0.25f;

  /**
   * A ranking gives out only this share of its width, for rounding. Some leader always uses all its
   * slack, and a probe asks every group.
   */
  private static final double FOR_RANKINGS = 0.9;

  private final LiveTerm term;
  private final List<PlannedSubject> subjects;
  private final MemberSet members;
  private final TermResult latest;
  private final Allowance allowance;
  private final Map<Key, HalfWidth> allowedByBudget = new HashMap<>();
  private final Map<Key, WidthBudget> budgets = new LinkedHashMap<>();

  /** The keys that matter to a ranking, or null if every key matters. */
  private final @Nullable Watchlist watched;

  /** It is null unless the term is of histograms. */
  private final @Nullable HistogramRules histograms;

  SumRules(LiveTerm term, List<PlannedSubject> subjects, MemberSet members, TermResult latest) {
    this.term = term;
    this.subjects = subjects;
    this.members = members;
    this.latest = latest;
    this.allowance = term.allowance();
    this.watched =
        term.isCoarse()
            ? new Watchlist(term, latest.overReported(), (double) ownMembers() / members.members())
            : null;
    this.histograms =
        term.reduction() instanceof HistogramSum sum ? new HistogramRules(term, sum.q()) : null;
    allowance.byKey().forEach((key, allowed) -> allowedByBudget.put(budgetKeyOf(key), allowed));
  }

  /** Makes the budgets, and adds to a plan those of their cells that it does not have yet. */
  Collection<WidthBudget> findBudgets(List<Cell> cells, long nowUs, long beatUs) {
    for (PlannedSubject subject : subjects) {
      for (KeyedValue centre :
          histograms == null ? subject.centres() : histograms.plannedCentres(subject)) {
        HalfWidth allowed = allowedByBudget.getOrDefault(budgetKeyOf(centre.key()), HalfWidth.NONE);
        if (allowed.amount() > 0
            && centre.possibly() > 0
            && !centre.range().isOpen()
            && (watched == null || watched.keys().contains(centre.key()))) {
          Cell cell = subject.findOrCreateCell(centre);
          if (cell.budgets.isEmpty()) {
            cell.begin(centre, nowUs, beatUs);
            cells.add(cell);
          }
          WidthBudget budget =
              budgets.computeIfAbsent(budgetKeyOf(centre.key()), key -> new WidthBudget());
          budget.cells.add(cell);
          cell.join(budget, allowed.relative());
        }
      }
    }
    setLimits();
    return budgets.values();
  }

  /** Gives each subject its rule, once the cells have been granted their slacks. */
  void grant() {
    if (histograms != null) {
      histograms.grant(subjects, latest.overReported(), allowedByBudget);
      return;
    }

    Slack others = new Slack(term.term().hasKeys() ? unbudgeted() : HalfWidth.NONE, null);
    for (PlannedSubject subject : subjects) {
      if (watched == null) {
        subject.require(
            term,
            new Rule(namedOf(subject, budgets.keySet(), others), others, term.firstListing()));
      } else {
        double share = (double) subject.subject().sources().size() / members.members();
        subject.require(term, watched.ruleOf(share, namedOf(subject, watched.keys(), others)));
      }
    }
    term.statistics().onListingChosen(watched == null ? null : watched.ownListing());
  }

  private Key budgetKeyOf(Key key) {
    return histograms == null ? key : histograms.histogramOf(key);
  }

  private Map<Key, Slack> namedOf(PlannedSubject subject, Set<Key> keys, Slack others) {
    Map<Key, Slack> named = new HashMap<>();
    for (Key key : keys) {
      Cell cell = budgets.containsKey(key) ? subject.cell(key) : null;
      Slack slack = cell == null ? others : new Slack(cell.granted(), null);
      if (watched != null || !slack.equals(others)) {
        named.put(key, slack);
      }
    }
    // A key that is allowed no slack must not be given that of the others.
    allowance
        .byKey()
        .forEach(
            (key, allowed) -> {
              if (allowed.amount() == 0 && watched == null && !others.equals(Slack.NONE)) {
                named.put(key, Slack.NONE);
              }
            });
    return named.size() == 1 ? Map.copyOf(named) : named;
  }

  /** Shares of the cells' own values add up to that share of the whole, so they need no budget. */
  private HalfWidth unbudgeted() {
    double least = Double.POSITIVE_INFINITY;
    for (KeyedValue value : latest.overReported().listed()) {
      double share = allowance.widthOf(value) / 2 / Math.abs(value.range().middle());
      least = share > 0 ? Math.min(least, share) : least;
    }
    return Double.isInfinite(least)
        ? HalfWidth.NONE
        : new HalfWidth(Math.min(MOST_FOR_OTHERS, Math.scalb(1f, Math.getExponent(least))), true);
  }

  private void setLimits() {
    TermStatistics statistics = term.statistics();
    double booked = statistics.bookWidth(members.slices().size());
    if (watched != null) {
      booked = Math.min(booked, FOR_RANKINGS);
    }
    if (term.hasEstimates()) {
      booked = Math.min(booked, USUAL_ERROR * Math.sqrt(members.slices().size()));
    }

    for (KeyedValue value : latest.overReported().listed()) {
      WidthBudget budget = budgets.get(budgetKeyOf(value.key()));
      if (budget != null) {
        budget.limit = allowance.widthOf(value) / 2;
      }
    }
    double share = booked * term.shareBesideMissing() * claimShare();
    budgets
        .values()
        .forEach(budget -> budget.limit = Math.max(share * budget.limit, Float.MIN_NORMAL));
  }

  /** Coordinators share a width as one would share it among all their cells: by the cube root. */
  private double claimShare() {
    TermStatistics statistics = term.statistics();
    double demand = 0;
    for (WidthBudget budget : budgets.values()) {
      double allowed = budget.limit;
      for (Cell cell : budget.cells) {
        // A cell that is far noisier than any slack it could have would otherwise claim it all.
        double noise = Math.min(cell.noise, MOST_DEMAND * allowed);
        demand += Math.cbrt(noise * noise);
      }
    }
    // The others know only the last claim. With the new one, the shares would not add up to 1.
    double claimed = statistics.ownDemand();
    double others = statistics.othersDemand();
    statistics.demand(demand);
    return Double.isNaN(others) || claimed == 0
        ? (double) ownMembers() / members.members()
        : claimed / (claimed + others);
  }

  private int ownMembers() {
    return subjects.stream().mapToInt(subject -> subject.subject().sources().size()).sum();
  }
}
