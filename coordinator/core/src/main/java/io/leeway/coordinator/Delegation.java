package io.leeway.coordinator;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.admission.TimeBudget.Measurement;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.share.AnsweredQueries;
import io.leeway.coordinator.share.EvaluatedQueries;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.model.keyed.Listing;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Decides which thread evaluates each query that a coordinator answers, and is the set of those
 * that are left to the coordinator's own.
 *
 * <p>Each {@link Evaluator} answers the queries of its lot. It must answer a roll call at every
 * beat. While it is behind with those, the coordinator's thread takes its queries back. No answer's
 * truth rests on any of this, since every thread has all the evidence for its queries, and all
 * answers are put in order in one place. An alert is not handed over while the coordinator's thread
 * has seen a firing of it that has no row yet.
 */
final class Delegation implements EvaluatedQueries {
  /** A pause of the whole process can leave one call unanswered at the next, but not two. */
  private static final int MOST_CALLS_UNANSWERED = 2;

  private final List<EvaluatorHandle> evaluators;
  private final TermRegistry registry;
  private final AnsweredQueries answered;
  private final Lots lots;
  private final Predicate<StandingQuery> hasUnwritten;

  /** The numbers of the queries that any evaluator has. */
  private BitSet delegated = new BitSet();

  /** The numbers of the alerts that an evaluator would have, but for their unwritten firings. */
  private BitSet heldBack = new BitSet();

  /** A bit for the lot of each evaluator that is given its queries. */
  private int working;

  private long plannedBeatUs = Long.MIN_VALUE;

  /* The last orders followed from these. */
  private List<EvaluatorHandle> orderedEvaluators = List.of();
  private BitSet orderedAnswered = new BitSet();
  private BitSet orderedShed = new BitSet();
  private long orderedVersion = -1;
  private long orderedHomes = -1;
  private boolean orderedTuningAll;

  Delegation(
      Evaluators evaluators,
      Lots lots,
      TermRegistry registry,
      AnsweredQueries answered,
      Predicate<StandingQuery> hasUnwritten) {
    this.hasUnwritten = hasUnwritten;
    this.evaluators = evaluators.running();
    this.lots = lots;
    this.registry = registry;
    this.answered = answered;
  }

  @Override
  public boolean areAll() {
    return answered.areAll();
  }

  @Override
  public boolean includes(LiveQuery query) {
    return answered.includes(query) && !delegated.get(query.number());
  }

  @Override
  public BitSet numbers() {
    if (delegated.isEmpty()) {
      return answered.numbers();
    }
    BitSet own = (BitSet) answered.numbers().clone();
    own.andNot(delegated);
    return own;
  }

  @Override
  public boolean needs(long term) {
    return answered.needs(term)
        && (working == 0 || !heldBack.isEmpty() || (lots.ofTerm(term) & ~working) != 0);
  }

  @Override
  public boolean isHomeOf(LiveTerm term) {
    return answered.isHomeOf(term);
  }

  @Override
  public boolean tellsOf(LiveTerm term) {
    return answered.tellsOf(term);
  }

  /** Returns a bit for each evaluator that needs the rows of the term with this key. */
  int lotsOfTerm(long key) {
    return lots.ofTerm(key);
  }

  /**
   * Returns whether an evaluator's answer is to a query that it still has, as that now stands. It
   * is not if the query has since been shed or resumed.
   */
  boolean accepts(EvaluatorHandle evaluator, Answer answer) {
    LiveQuery query = registry.query(answer.query());
    return query != null
        && evaluator.answered().get(query.number())
        && query.standing().revision() == answer.revision()
        && query.isShed() == (answer.reason() == Reason.OVERLOADED);
  }

  /** Charges a query's token for what an evaluator has measured, so that a token has one share. */
  void onMeasured(EvaluatorHandle evaluator, String id, Measurement measured) {
    LiveQuery query = registry.query(id);
    if (query != null && evaluator.answered().get(query.number())) {
      registry.time().adopt(query.standing(), measured);
    }
  }

  /** Returns whether some evaluator still waits to give answers for a beat. */
  boolean isOpen(long beatUs) {
    return evaluators.stream().anyMatch(one -> !one.answered().isEmpty() && !one.hasClosed(beatUs));
  }

  /** Returns whether an evaluator has to go on answering an alert, for the sake of its pages. */
  boolean mustFollow(StandingQuery alert) {
    return !delegated.isEmpty() && evaluators.stream().anyMatch(one -> one.mustFollow(alert.id()));
  }

  /** Returns for how long the busiest evaluator has worked since the last call. */
  long takeBusiestUs() {
    return evaluators.stream().mapToLong(EvaluatorHandle::takeBusyUs).max().orElse(0);
  }

  /**
   * Gives the evaluators any new orders.
   *
   * @param handedOver is shown each query that the coordinator's thread no longer evaluates
   * @return the numbers of the queries that it has taken back
   */
  BitSet update(Consumer<StandingQuery> handedOver) {
    int nowWorking = findWorking();
    if (nowWorking == working && (evaluators.isEmpty() || !areOrdersStale())) {
      return new BitSet();
    }
    working = nowWorking;

    BitSet before = delegated;
    giveOrders();
    BitSet added = (BitSet) delegated.clone();
    added.andNot(before);
    added.stream().forEach(number -> handedOver.accept(queryAt(number).standing()));
    before.andNot(delegated);
    before.and(answered.numbers());
    return before;
  }

  /** Tells the evaluators what the plans that were made after a beat list of their terms. */
  void onPlanned(long beatUs, List<LiveTerm> planned) {
    if (working == 0 || beatUs == plannedBeatUs) {
      return;
    }
    plannedBeatUs = beatUs;
    Map<Long, Listing> listings = new HashMap<>();
    for (LiveTerm term : planned) {
      Listing listing = term.statistics().listing();
      if (listing != null && term.statistics().plannedUs() == beatUs) {
        listings.put(term.key(), listing);
      }
    }
    evaluators.forEach(one -> one.post(evaluator -> evaluator.onPlanned(listings)));
  }

  private int findWorking() {
    int able = 0;
    for (EvaluatorHandle evaluator : evaluators) {
      int bit = 1 << evaluator.lot();
      // One that has fallen behind gets its queries again only when it has caught up.
      int allowed = (working & bit) == 0 ? 0 : MOST_CALLS_UNANSWERED;
      if (evaluator.hasSeenAWholeBeat() && evaluator.unansweredCalls() <= allowed) {
        able |= bit;
      }
    }
    return able;
  }

  private boolean areOrdersStale() {
    return !orderedEvaluators.equals(evaluators)
        || orderedVersion != registry.version()
        || orderedHomes != answered.changesOfHomes()
        || orderedTuningAll != answered.tunesAll()
        || !orderedAnswered.equals(answered.numbers())
        || !orderedShed.equals(registry.shed())
        || (!heldBack.isEmpty() && !heldBack.stream().allMatch(this::hasUnwrittenAt));
  }

  private boolean hasUnwrittenAt(int number) {
    return hasUnwritten.test(queryAt(number).standing());
  }

  private BitSet findHeldBack() {
    BitSet held = new BitSet();
    for (EvaluatorHandle evaluator : evaluators) {
      if ((working & 1 << evaluator.lot()) != 0) {
        held.or(lots.numbersOf(evaluator.lot()));
      }
    }
    held.and(orderedAnswered);
    held.andNot(delegated);
    for (int number = held.nextSetBit(0); number >= 0; number = held.nextSetBit(number + 1)) {
      held.set(number, hasUnwrittenAt(number));
    }
    return held;
  }

  private void giveOrders() {
    orderedEvaluators = List.copyOf(evaluators);
    orderedVersion = registry.version();
    orderedHomes = answered.changesOfHomes();
    orderedTuningAll = answered.tunesAll();
    orderedAnswered = (BitSet) answered.numbers().clone();
    orderedShed = (BitSet) registry.shed().clone();
    BitSet atHome = new BitSet();
    answered.atHome().forEach(query -> atHome.set(query.number()));
    heldBack = findHeldBack();
    BitSet offered = (BitSet) orderedAnswered.clone();
    offered.andNot(heldBack);
    Duties all = new Duties(registry.numbers(), offered, atHome, answered.telling(), orderedShed);
    BitSet replaced = lots.takeReplaced();

    delegated = new BitSet();
    for (EvaluatorHandle evaluator : evaluators) {
      int lot = evaluator.lot();
      Duties ofLot = all.within(lots.numbersOf(lot), (working & 1 << lot) != 0);
      evaluator.order(ofLot, replaced, orderedTuningAll, registry);
      delegated.or(evaluator.answered());
    }
  }

  private LiveQuery queryAt(int number) {
    return requireNonNull(registry.withNumber(number));
  }
}
