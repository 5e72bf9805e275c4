package io.leeway.coordinator;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Answer;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which thread evaluates each query that a coordinator answers, and is the set of those
 * that are left to the coordinator's own.
 *
 * <p>Once there are many queries of series, each {@link Evaluator} answers those of its lot. It
 * must answer a roll call at every beat. While it is behind with those, the coordinator's thread
 * takes its queries back. No answer's truth rests on any of this, since every thread has all the
 * evidence for its queries, and all answers are put in order in one place.
 */
final class Delegation implements EvaluatedQueries {
  private static final Logger LOG = LoggerFactory.getLogger(Delegation.class);

  /** A pause of the whole process can leave one call unanswered at the next, but not two. */
  private static final int MOST_CALLS_UNANSWERED = 2;

  /** What an evaluator has not taken in is held in memory, so it is not kept for ever. */
  private static final int CALLS_UNTIL_DISMISSAL = 30;

  private final List<EvaluatorHandle> evaluators;
  private final int fewQueries;
  private final TermRegistry registry;
  private final AnsweredQueries answered;
  private final Lots lots;

  /** The numbers of the queries that any evaluator has. */
  private BitSet delegated = new BitSet();

  /** A bit for the lot of each evaluator that is given its queries. */
  private int working;

  private boolean hasBegun;
  private long plannedBeatUs = Long.MIN_VALUE;
  private long calledAtBeatUs = Long.MIN_VALUE;

  /* The last orders followed from these. */
  private BitSet orderedAnswered = new BitSet();
  private BitSet orderedShed = new BitSet();
  private long orderedVersion = -1;
  private long orderedHomes = -1;
  private boolean orderedTuningAll;

  Delegation(
      Evaluators evaluators, int fewQueries, TermRegistry registry, AnsweredQueries answered) {
    this.evaluators = evaluators.all();
    this.fewQueries = fewQueries;
    this.registry = registry;
    this.answered = answered;
    this.lots = new Lots(registry, this.evaluators.size());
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
    return answered.needs(term) && (working == 0 || (lots.ofTerm(term) & ~working) != 0);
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

  /** Returns whether an evaluator's answer is to a query that it still has, as that now stands. */
  boolean accepts(EvaluatorHandle evaluator, Answer answer) {
    LiveQuery query = registry.query(answer.query());
    return query != null
        && evaluator.answered.get(query.number())
        && query.standing().revision() == answer.revision();
  }

  /** Returns whether some evaluator still waits to give answers for a beat. */
  boolean isOpen(long beatUs) {
    return evaluators.stream().anyMatch(one -> !one.answered.isEmpty() && !one.hasClosed(beatUs));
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
  BitSet update(long beatUs, Consumer<StandingQuery> handedOver) {
    if (evaluators.isEmpty()) {
      return new BitSet();
    } else if (beatUs != calledAtBeatUs) {
      calledAtBeatUs = beatUs;
      callRoll();
    }
    int nowWorking = findWorking();
    if (nowWorking == working && (working == 0 || !areOrdersStale())) {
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
  void onPlanned(long beatUs) {
    if (working == 0 || beatUs == plannedBeatUs) {
      return;
    }
    plannedBeatUs = beatUs;
    Map<Long, Listing> listings = new HashMap<>();
    for (LiveTerm term : registry.terms()) {
      Listing listing = term.statistics().listing();
      if (listing != null && term.statistics().plannedUs() == beatUs) {
        listings.put(term.key(), listing);
      }
    }
    evaluators.forEach(one -> one.post(evaluator -> evaluator.onPlanned(listings)));
  }

  private void callRoll() {
    for (EvaluatorHandle evaluator : evaluators) {
      if (evaluator.isDismissed()) {
        continue;
      } else if (evaluator.unansweredCalls() == CALLS_UNTIL_DISMISSAL) {
        LOG.error(
            "A thread that answers queries has been stuck for {} beats. Its queries are answered"
                + " without it until this coordinator is restarted. Please report this bug.",
            CALLS_UNTIL_DISMISSAL);
        evaluator.dismiss();
      }
      evaluator.callRoll();
    }
  }

  private int findWorking() {
    int ofSeries = 0;
    int able = 0;
    for (int lot = 0; lot < evaluators.size(); lot++) {
      EvaluatorHandle evaluator = evaluators.get(lot);
      ofSeries += hasBegun ? 0 : lots.numbersOf(lot).cardinality();
      // One that has fallen behind gets its queries again only when it has caught up.
      int allowed = (working & 1 << lot) == 0 ? 0 : MOST_CALLS_UNANSWERED;
      if (evaluator.hasAnsweredACall() && evaluator.unansweredCalls() <= allowed) {
        able |= 1 << lot;
      }
    }
    // It never goes back, since an alert's history does not move between threads.
    hasBegun |= ofSeries > fewQueries;
    return hasBegun ? able : 0;
  }

  private boolean areOrdersStale() {
    return orderedVersion != registry.version()
        || orderedHomes != answered.changesOfHomes()
        || orderedTuningAll != answered.tunesAll()
        || !orderedAnswered.equals(answered.numbers())
        || !orderedShed.equals(registry.shed());
  }

  private void giveOrders() {
    orderedVersion = registry.version();
    orderedHomes = answered.changesOfHomes();
    orderedTuningAll = answered.tunesAll();
    orderedAnswered = (BitSet) answered.numbers().clone();
    orderedShed = (BitSet) registry.shed().clone();
    BitSet atHome = new BitSet();
    answered.atHome().forEach(query -> atHome.set(query.number()));

    delegated = new BitSet();
    for (int lot = 0; lot < evaluators.size(); lot++) {
      EvaluatorHandle evaluator = evaluators.get(lot);
      BitSet ofLot = (working & 1 << lot) == 0 ? new BitSet() : lots.numbersOf(lot);
      evaluator.answered = both(ofLot, orderedAnswered);
      delegated.or(evaluator.answered);
      EvaluatorShare.Orders orders =
          new EvaluatorShare.Orders(
              idsOf(evaluator.answered),
              idsOf(both(ofLot, atHome)),
              idsOf(both(ofLot, answered.telling())),
              idsOf(both(ofLot, orderedShed)),
              orderedTuningAll);
      evaluator.post(one -> one.onOrders(orders));
    }
  }

  private static BitSet both(BitSet one, BitSet other) {
    BitSet both = (BitSet) one.clone();
    both.and(other);
    return both;
  }

  private List<String> idsOf(BitSet numbers) {
    return numbers.stream().mapToObj(number -> queryAt(number).standing().id()).toList();
  }

  private LiveQuery queryAt(int number) {
    return requireNonNull(registry.withNumber(number));
  }
}
