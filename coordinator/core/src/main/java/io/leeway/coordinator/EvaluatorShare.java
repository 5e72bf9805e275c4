package io.leeway.coordinator;

import io.leeway.coordinator.admission.DelegatedBudget;
import io.leeway.coordinator.share.EvaluatedQueries;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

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
        answered.set(query.number(), order.isAnswered());
        atHome.set(query.number(), order.isAtHome());
        telling.set(query.number(), order.isTelling());
        shed.set(query.number(), order.isShed());
      }
    }
    registry.setShed(shed);
    opened.forEach(onOpened);
  }

  /** Forgets the numbers of deleted queries, which others may be given. */
  void forgetDeleted() {
    answered.and(registry.numbers());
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
