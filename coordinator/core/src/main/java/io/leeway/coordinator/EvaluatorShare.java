package io.leeway.coordinator;

import io.leeway.coordinator.share.EvaluatedQueries;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import java.util.BitSet;
import java.util.List;

/** The queries of its lot that an {@link Evaluator} has been told to answer. */
final class EvaluatorShare implements EvaluatedQueries {
  /**
   * What the coordinator says of them, by their ids.
   *
   * @param atHome those of which the coordinator is the home
   * @param telling those of them on whose terms it sends the routine feedback
   * @param tunesAll whether it plans and probes by its own results of the others too
   */
  record Orders(
      List<String> answered,
      List<String> atHome,
      List<String> telling,
      List<String> shed,
      boolean tunesAll) {
    static final Orders NONE = new Orders(List.of(), List.of(), List.of(), List.of(), false);
  }

  private final TermRegistry registry;
  private Orders orders = Orders.NONE;
  private BitSet answered = new BitSet();
  private BitSet atHome = new BitSet();
  private BitSet telling = new BitSet();

  EvaluatorShare(TermRegistry registry) {
    this.registry = registry;
  }

  /** Follows new orders, and sheds the queries that they say to. */
  void follow(Orders next) {
    orders = next;
    answered = numbersOf(next.answered());
    atHome = numbersOf(next.atHome());
    telling = numbersOf(next.telling());
    registry.setShed(numbersOf(next.shed()));
  }

  /** Forgets the numbers of deleted queries, which others may be given. */
  void forgetDeleted() {
    answered.and(registry.numbers());
    atHome.and(registry.numbers());
    telling.and(registry.numbers());
  }

  @Override
  public boolean areAll() {
    return orders.tunesAll();
  }

  @Override
  public boolean includes(LiveQuery query) {
    return answered.get(query.number());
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
    return orders.tunesAll() || term.isReadByAnyOf(atHome);
  }

  @Override
  public boolean tellsOf(LiveTerm term) {
    return orders.tunesAll() || term.isReadByAnyOf(telling);
  }

  /** Returns whether the other coordinators, and not only this one, are sent feedback on a term. */
  boolean tellsPeersOf(long key) {
    LiveTerm term = registry.withKey(key);
    return term != null && term.isReadByAnyOf(atHome);
  }

  private BitSet numbersOf(List<String> ids) {
    BitSet numbers = new BitSet();
    for (String id : ids) {
      LiveQuery query = registry.query(id);
      if (query != null) {
        numbers.set(query.number());
      }
    }
    return numbers;
  }
}
