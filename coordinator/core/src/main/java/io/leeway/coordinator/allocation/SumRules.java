package io.leeway.coordinator.allocation;

import io.leeway.coordinator.terms.Allowance;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermStatistics;
import io.leeway.link.evidence.Rule;
import io.leeway.link.evidence.Slack;
import io.leeway.link.evidence.Stretch;
import io.leeway.link.evidence.Stretch.Growth;
import io.leeway.model.formula.HistogramCells;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.reduction.HistogramSum;
import io.leeway.model.roster.MemberSet;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.RowIndex;
import io.leeway.protocol.keyed.Rows;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One sum's part in a plan. All its subjects get one shape of rule, in which each key that matters
 * has a weight. Each such key has a budget in the market, where each subject buys its stretch.
 */
final class SumRules {
  /**
   * Estimates start from the middle of an answer, so a cell that is a whole sum gets only this
   * share of its bound. The errors of several cells mostly cancel, and add up as their square root.
   */
  private static final double USUAL_ERROR = 0.4;

  /** A subject's noise counts in a claim for width up to so many equal parts of the allowance. */
  private static final double MOST_DEMAND = 6;

  /** A key that has no budget has no more than this share of its value as its slack. */
  private static final float MOST_FOR_OTHERS = 0.25f;

  private static final Rule OF_ONE_CELL = new Rule(Map.of(), Slack.weighing(1), Listing.ALL);

  /** What {@link #fillStakes} finds and returns. */
  private static final class Stakes {
    final double[] byBudget;
    double size;

    @SuppressWarnings("UnusedVariable") // As for the sum's own.
    int preloaded;

    Stakes(int budgets) {
      this.byBudget = new double[budgets];
    }
  }

  private final LiveTerm term;
  private final List<PlannedSubject> subjects;
  private final MemberSet members;
  private final KeyedSummary latest;
  private final Allowance allowance;
  private final boolean isOfHistogram;

  /** The keys that matter to a ranking, or null if every key matters. */
  private @Nullable Set<Key> watched;

  /** The number of each key's budget, among this sum's. The cells of a histogram have one. */
  private final Object2IntMap<Key> budgets = new Object2IntOpenHashMap<>(1);

  /** By budget, the half-width that the whole sum is allowed. */
  private final DoubleList allowed = new DoubleArrayList(1);

  /** By budget, its key. */
  private final List<Key> budgetKeys = new ArrayList<>(1);

  /** Whether it is of histograms that have other labels than their edges. */
  private final boolean hasManyHistograms;

  /** By a subject's place, its stakes if they have been found ahead of its turn. */
  private final @Nullable Stakes[] stakesAhead;

  private double demand;

  @SuppressWarnings("UnusedVariable") // It keeps preloading reads from being left out.
  private int preloaded;

  SumRules(LiveTerm term, List<PlannedSubject> subjects, MemberSet members, KeyedSummary latest) {
    this.term = term;
    this.subjects = subjects;
    this.stakesAhead = new Stakes[subjects.size()];
    this.members = members;
    this.latest = latest;
    this.allowance = term.allowance();
    this.isOfHistogram = term.term().isOfHistogram();
    this.hasManyHistograms = isOfHistogram && term.term().keys().size() > 1;
  }

  /** Gives each subject its rule but for the stretch. All sums must, before any enters a market. */
  void giveShapes(TermSubjects all) {
    if (term.isCoarse()) {
      Watchlist watchlist = new Watchlist(term, latest, members.members(), ownMembers());
      watched = watchlist.keys();
      term.measureOnly(watched);
      Rule shape = shapeOfKeys(Slack.NONE);
      all.requireOfEach(term, size -> watchlist.ruleOf(size, shape));
      term.statistics().onListingChosen(watchlist.ownListing());
    } else {
      all.requireOfAll(term, commonShape());
    }
  }

  int subjects() {
    return subjects.size();
  }

  /** Does the part of {@link #enter} that changes only some zones, given by their numbers. */
  void findStakesAhead(IntPredicate zones, RowIndex index) {
    for (int place = 0; place < subjects.size() && !allowed.isEmpty(); place++) {
      PlannedSubject subject = subjects.get(place);
      if (zones.test(subject.zone().zone().number())) {
        stakesAhead[place] = findStakes(subject, index, new Stakes(allowed.size()));
      }
    }
  }

  /** Adds the budgets that it has found to a market, and its subjects' stakes in them. */
  void enter(Market market, RowIndex index, long nowUs, long beatUs) {
    if (allowed.isEmpty()) {
      return;
    }
    int first = market.addBudgets(allowed.size());
    boolean isRelative = !term.term().hasKeys() && allowance.isRelative();
    Stakes reused = new Stakes(allowed.size());
    for (PlannedSubject subject : subjects) {
      preloaded += subject.preload();
    }
    for (int place = 0; place < subjects.size(); place++) {
      PlannedSubject subject = subjects.get(place);
      Stakes ahead = stakesAhead[place];
      stakesAhead[place] = null;
      Stakes stakes = ahead != null ? ahead : findStakes(subject, index, reused);
      if (stakes.size >= 0) {
        Buyer buyer = subject.findOrCreateBuyer();
        if (!market.has(buyer)) {
          buyer.begin(stakes.size, nowUs, beatUs);
          market.add(buyer, subject.group(), mostSlackOf(subject, buyer, nowUs));
        }
        if (!isRelative) {
          buyer.forbidRelativeSlack();
        }
        addStakes(buyer, stakes.byBudget, first, market);
      }
    }
    double share = bookedShare();
    for (int budget = 0; budget < allowed.size(); budget++) {
      market.setLimit(first + budget, share * allowed.getDouble(budget));
    }
  }

  void grant(Market market) {
    for (PlannedSubject subject : subjects) {
      Buyer buyer = subject.buyer();
      if (buyer != null && market.has(buyer)) {
        subject.grant(market.slackOf(buyer));
      }
    }
  }

  /**
   * A subject may not grow while a sum that shares it has budgets, and is not there to keep them.
   */
  private static double mostSlackOf(PlannedSubject subject, Buyer buyer, long nowUs) {
    List<LiveTerm> sharers = subject.terms();
    for (int index = 0; index < sharers.size() && buyer.slack > 0; index++) {
      TermStatistics other = sharers.get(index).statistics();
      if (other.plannedUs() != nowUs && other.latest() != null && !sharers.get(index).isShed()) {
        return buyer.slack;
      }
    }
    return Double.MAX_VALUE;
  }

  private Rule commonShape() {
    if (term.reduction() instanceof HistogramSum sum) {
      return new HistogramRules(term, sum.q()).shapeFor(latest);
    }
    term.statistics().onListingChosen(null);
    if (term.term().hasKeys()) {
      return shapeOfKeys(new Slack(unbudgeted(), null));
    }
    return allowance.strictest().amount() > 0 ? OF_ONE_CELL : Rule.exact(Listing.ALL);
  }

  /**
   * Weighs the keys so that, if all zones were alike, a stretch of 1 would use just what each key
   * is allowed. The weights of two sums that share a subject can then be compared.
   */
  private Rule shapeOfKeys(Slack others) {
    Growth growth = allowance.isRelative() ? Growth.TAPERED : Growth.FIXED;
    int zones = members.slices().size();
    Map<Key, Slack> wanted = new HashMap<>();
    for (int cell = 0; cell < latest.size(); cell++) {
      if (matters(latest.key(cell))) {
        double weight =
            allowance.widthOf(latest, cell) / 2 / zones / growth.at(latest.middle(cell) / zones);
        wanted.put(latest.key(cell), Slack.weighing(Double.isFinite(weight) ? weight : 0));
      }
    }
    Map<Key, Slack> named = KeyWeights.choose(term.statistics().named(), wanted);
    term.statistics().onKeysWeighed(named);
    return new Rule(named, others, term.firstListing(), new Stretch(0, growth));
  }

  private boolean matters(Key key) {
    return watched == null || watched.contains(key);
  }

  /** Comes before {@link #enter}. */
  void findBudgets() {
    for (int cell = 0; cell < latest.size(); cell++) {
      double half = allowance.widthOf(latest, cell) / 2;
      Key key = budgetKeyOf(latest.key(cell));
      if (half > 0 && matters(key) && !budgets.containsKey(key)) {
        budgets.put(key, allowed.size());
        budgetKeys.add(key);
        allowed.add(half);
      }
    }
  }

  private Key budgetKeyOf(Key key) {
    return hasManyHistograms ? HistogramCells.histogramOf(key) : isOfHistogram ? Key.NONE : key;
  }

  private Stakes findStakes(PlannedSubject subject, RowIndex index, Stakes into) {
    into.size = fillStakes(subject, index, into);
    return into;
  }

  /**
   * Finds what one unit of a subject's slack takes of each budget. Returns the size of its largest
   * cell that has one, or a negative number if none has.
   */
  private double fillStakes(PlannedSubject subject, RowIndex index, Stakes into) {
    double[] stakes = into.byBudget;
    Arrays.fill(stakes, 0);
    double size = -1;
    int row = subject.number();
    Rows centres = subject.zoneCentres();
    if (!isOfHistogram && centres.size(row) > stakes.length) {
      // Few of a ranking's cells have budgets.
      into.preloaded = centres.preload(row);
      index.index(centres, row);
      for (int budget = 0; budget < stakes.length; budget++) {
        int cell = index.find(centres.keys().find(budgetKeys.get(budget)));
        size = Math.max(size, cell < 0 ? -1 : addStake(subject, centres, cell, budget, stakes));
      }
      return size;
    }
    boolean hasOneBudget = term.hasOneCell() || (isOfHistogram && !hasManyHistograms);
    for (int cell = centres.start(row); cell < centres.end(row); cell++) {
      int budget = hasOneBudget ? 0 : budgets.getOrDefault(budgetKeyOf(centres.keyOf(cell)), -1);
      size = Math.max(size, budget < 0 ? -1 : addStake(subject, centres, cell, budget, stakes));
    }
    return size;
  }

  /** Returns the size of the cell if its budget has a stake, and otherwise a negative number. */
  private static double addStake(
      PlannedSubject subject, Rows centres, int cell, int budget, double[] stakes) {
    double value = centres.middle(cell);
    if (centres.possibly(cell) == 0 || !Double.isFinite(value)) {
      return -1;
    }
    stakes[budget] = Math.max(stakes[budget], subject.reachPerSlack(centres.keyOf(cell), value));
    return stakes[budget] > 0 ? Math.abs(value) : -1;
  }

  private void addStakes(Buyer buyer, double[] stakes, int first, Market market) {
    double noise = 0;
    for (int budget = 0; budget < stakes.length; budget++) {
      if (stakes[budget] > 0) {
        market.addStake(buyer, first + budget, stakes[budget]);
        noise += buyer.noise * stakes[budget] / allowed.getDouble(budget) / stakes.length;
      }
    }
    // A subject that is far noisier than any slack it could have would otherwise claim it all.
    noise = Math.min(noise, Math.min(1, MOST_DEMAND / members.slices().size()));
    demand += Math.cbrt(noise * noise);
  }

  /** Shares of the cells' own values add up to that share of the whole, so they need no budget. */
  private HalfWidth unbudgeted() {
    double least = Double.POSITIVE_INFINITY;
    for (int cell = 0; cell < latest.size(); cell++) {
      double share = allowance.widthOf(latest, cell) / 2 / Math.abs(latest.middle(cell));
      least = share > 0 ? Math.min(least, share) : least;
    }
    return Double.isInfinite(least)
        ? HalfWidth.NONE
        : new HalfWidth(Math.min(MOST_FOR_OTHERS, Math.scalb(1f, Math.getExponent(least))), true);
  }

  /** Returns the share of each key's allowance that this coordinator gives out. */
  private double bookedShare() {
    double booked = term.statistics().bookWidth(members.slices().size());
    if (term.hasEstimates()) {
      booked = Math.min(booked, USUAL_ERROR * Math.sqrt(members.slices().size()));
    }

    return booked * term.shareBesideMissing() * claimShare();
  }

  /** Coordinators share a width as one would share it among all their cells: by the cube root. */
  private double claimShare() {
    TermStatistics statistics = term.statistics();
    // The others know only the last claim. With the new one, the shares would not add up to 1.
    double claimed = statistics.ownDemand();
    double others = statistics.othersDemand();
    double width = allowed.doubleStream().average().orElseThrow();
    statistics.demand(demand * Math.cbrt(width * width));
    return Double.isNaN(others) || claimed == 0
        ? (double) ownMembers() / members.members()
        : claimed / (claimed + others);
  }

  private int ownMembers() {
    return subjects.stream().mapToInt(PlannedSubject::members).sum();
  }
}
