package io.leeway.coordinator;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.admission.DelegatedBudget;
import io.leeway.coordinator.share.EvaluatedQueries;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The queries of its lot that an {@link Evaluator} has been told to answer. */
final class EvaluatorShare implements EvaluatedQueries {
  /**
   * What the coordinator now says of one query.
   *
   * @param isServed whether the coordinator has the memory and the time for it
   * @param isAtHome whether the coordinator is its home
   * @param isTelling whether it is the home that sends the routine feedback on its terms
   */
  record Order(
      String query,
      boolean isServed,
      boolean isAnswered,
      boolean isAtHome,
      boolean isTelling,
      boolean isShed) {}

  private final TermRegistry registry;
  private final DelegatedBudget budget;
  private final BitSet answered = new BitSet();

  /** Those of them that have been taken from it, and that it has yet to {@link #giveUp}. */
  private final BitSet taken = new BitSet();

  private final BitSet atHome = new BitSet();
  private final BitSet telling = new BitSet();
  private boolean tunesAll;

  EvaluatorShare(TermRegistry registry, DelegatedBudget budget) {
    this.budget = budget;
    this.registry = registry;
  }

  /**
   * Follows new orders, and sheds the queries that they say to.
   *
   * @param nowTunesAll whether the coordinator plans and probes by all its results
   * @param onOpened is shown each query that has been opened or suspended
   */
  void follow(List<Order> orders, boolean nowTunesAll, Consumer<LiveQuery> onOpened) {
    tunesAll = nowTunesAll;
    BitSet shed = (BitSet) registry.shed().clone();
    List<LiveQuery> opened = new ArrayList<>();
    for (Order order : orders) {
      LiveQuery query = registry.query(order.query());
      if (query != null) {
        if (budget.setServed(order.query(), order.isServed())) {
          registry.followBudget(query);
          registry.findMembers(query);
          opened.add(query);
        }
        taken.set(query.number(), answered.get(query.number()) && !order.isAnswered());
        answered.set(query.number(), answered.get(query.number()) || order.isAnswered());
        atHome.set(query.number(), order.isAtHome());
        telling.set(query.number(), order.isTelling());
        shed.set(query.number(), order.isShed());
      }
    }
    registry.setShed(shed);
    opened.forEach(onOpened);
  }

  /** Returns a new set of the numbers of the queries whose answers the coordinator takes. */
  BitSet ordered() {
    BitSet ordered = (BitSet) answered.clone();
    ordered.andNot(taken);
    return ordered;
  }

  /** Stops answering the queries that have been taken from it, but for some, and returns them. */
  List<StandingQuery> giveUp(Predicate<StandingQuery> isKept) {
    List<StandingQuery> dropped = new ArrayList<>();
    for (int number = taken.nextSetBit(0); number >= 0; number = taken.nextSetBit(number + 1)) {
      LiveQuery query = registry.withNumber(number);
      if (query != null && (query.isSuspended() || !isKept.test(query.standing()))) {
        taken.clear(number);
        answered.clear(number);
        dropped.add(query.standing());
      }
    }
    return dropped;
  }

  /** Forgets the numbers of deleted queries, which others may be given. */
  void forgetDeleted() {
    answered.and(registry.numbers());
    taken.and(registry.numbers());
    atHome.and(registry.numbers());
    telling.and(registry.numbers());
  }

  @Override
  public boolean areAll() {
    return tunesAll;
  }

  @Override
  public boolean includes(LiveQuery query) {
    return answered.get(query.number()) && !query.isSuspended();
  }

  @Override
  public BitSet numbers() {
    return answered;
  }

  @Override
  public boolean needs(long key) {
    LiveTerm term = registry.withKey(key);
    return term != null && term.isReadByAnyOf(answered);
  }

  @Override
  public boolean isHomeOf(LiveTerm term) {
    return tunesAll || term.isReadByAnyOf(atHome);
  }

  @Override
  public boolean tellsOf(LiveTerm term) {
    return tunesAll || term.isReadByAnyOf(telling);
  }

  /** Returns whether the other coordinators, and not only this one, are sent feedback on a term. */
  boolean tellsPeersOf(long key) {
    LiveTerm term = registry.withKey(key);
    return term != null && term.isReadByAnyOf(atHome);
  }
}
