package io.leeway.coordinator.allocation;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.terms.Allowance;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermStatistics;
import io.leeway.link.evidence.Rule;
import io.leeway.link.evidence.Slack;
import io.leeway.model.keyed.Listing;
import io.leeway.model.reduction.HistogramSum;
import io.leeway.model.roster.MemberSet;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One sum's part in a plan: a budget for each key that matters, and then the rules that its
 * subjects have from them.
 *
 * <p>Of a sum that is only ranked, only the recent leaders and their nearest rivals matter, as in
 * TPUT (Cao and Wang, 2004). Every other key need only stay behind them. The gap to the best of
 * those is shared among the subjects, each of which lists only the keys that are large beside its
 * share.
 */
final class SumRules {
  /**
   * Estimates start from the middle of an answer, so a cell that is a whole sum gets only this
   * share of its bound. The errors of several cells mostly cancel, and add up as their square root.
   */
  private static final double USUAL_ERROR = 0.4;

  /** Relays may hide this share of the gap behind a ranking's leaders. */
  private static final double GAP_AT_RELAYS = 0.7;

  /** With a ranking's runners-up unknown, the gap is taken to be this share of its last leader. */
  private static final double ASSUMED_GAP = 0.35;

  /** A key that has no budget has no more than this share of its value as its slack. */
  private static final float MOST_FOR_OTHERS = 0.25f;

  private final LiveTerm term;
  private final List<PlannedSubject> subjects;
  private final MemberSet members;
  private final TermResult latest;
  private final Allowance allowance;
  private final Map<Key, HalfWidth> allowedByBudget = new HashMap<>();
  private final Map<Key, WidthBudget> budgets = new LinkedHashMap<>();

  /** The keys that matter to a ranking, or null if every key matters. */
  private final @Nullable Set<Key> watched;

  /** It is null unless the term is of histograms. */
  private final @Nullable HistogramRules histograms;

  SumRules(LiveTerm term, List<PlannedSubject> subjects, MemberSet members, TermResult latest) {
    this.term = term;
    this.subjects = subjects;
    this.members = members;
    this.latest = latest;
    this.allowance = term.allowance();
    this.watched = term.isCoarse() ? chooseWatched() : null;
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
            && (watched == null || watched.contains(centre.key()))) {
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
    double gapPerMember = gap() / members.members();
    Slack others = new Slack(term.term().hasKeys() ? unbudgeted() : HalfWidth.NONE, null);
    for (PlannedSubject subject : subjects) {
      if (watched == null) {
        subject.require(
            term,
            new Rule(namedOf(subject, budgets.keySet(), others), others, term.firstListing()));
      } else {
        double ceiling = GAP_AT_RELAYS * gapPerMember * subject.subject().sources().size();
        Slack.Band band =
            ceiling > 0 ? new Slack.Band(new Range(0, ceiling / 2), new Range(0, ceiling)) : null;
        subject.require(
            term,
            new Rule(
                namedOf(subject, watched, others),
                new Slack(HalfWidth.of(ceiling, 0, false), band),
                listingAbove(ceiling / 2, watched)));
      }
    }
    term.statistics()
        .onListingChosen(
            watched == null ? null : listingAbove(gapPerMember * ownMembers(), watched));
  }

  private Key budgetKeyOf(Key key) {
    return histograms == null ? key : histograms.histogramOf(key);
  }

private Listing listingAbove(double floor, Set<Key> wanted) {
 return floor > 0 ? Listing.of(Integer.MAX_VALUE, wanted, new Range(floor, Range.ALL.hi())) : Listing.of(term.firstListing().leaders(), wanted, Range.ALL);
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
    if (term.hasEstimates()) {
      booked = Math.min(booked, USUAL_ERROR * Math.sqrt(members.slices().size()));
    }
    double share = booked * term.shareBesideMissing() * claimShare();
    for (KeyedValue value : latest.overReported().listed()) {
      WidthBudget budget = budgets.get(budgetKeyOf(value.key()));
      if (budget != null) {
        budget.limit = share * allowance.widthOf(value) / 2;
      }
    }
    budgets.values().forEach(budget -> budget.limit = Math.max(budget.limit, Float.MIN_NORMAL));
  }

  /** Coordinators share a width as one would share it among all their cells: by the cube root. */
  private double claimShare() {
    TermStatistics statistics = term.statistics();
    double demand = 0;
    for (WidthBudget budget : budgets.values()) {
      for (Cell cell : budget.cells) {
        demand += Math.cbrt(cell.noise * cell.noise);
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

  /**
   * A new set makes every group report, so the set is kept while it has the leaders and their
   * nearest rivals.
   */
  private Set<Key> chooseWatched() {
    int k = term.leadersNeeded();
    List<Key> ranked =
        term.foremostFirst(latest.overReported()).stream().map(KeyedValue::key).toList();
    Set<Key> held = term.listing().wanted();
    boolean serves = held.containsAll(ranked.subList(0, Math.min(ranked.size(), k + (k + 1) / 2)));
    return serves
        ? held
        : Collections.unmodifiableSet(
            new TreeSet<>(ranked.subList(0, Math.min(ranked.size(), 2 * k + 1))));
  }

  /**
   * Returns how far a key that is not watched may be overstated. It is zero if the ranking is not
   * full.
   */
  private double gap() {
    Range last = watched == null ? null : term.pivotOf(latest.overReported());
    if (watched == null || last == null || last.isOpen()) {
      return 0;
    }
    double gap =
        latest.overReported().listed().stream()
            .filter(value -> value.possibly() > 0 && !watched.contains(value.key()))
            .mapToDouble(value -> allowance.widthOf(value) / 2)
            .min()
            .orElse(ASSUMED_GAP * last.lo());
    return Math.max(0, gap);
  }
}
