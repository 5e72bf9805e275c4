package io.leeway.coordinator.evaluation;

import io.leeway.coordinator.admission.TimeBudget;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.model.formula.Formula;
import io.leeway.model.query.Expression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** How far each query has got in one round, by the queries' numbers. */
final class QueryQueue {
  /**
   * A few milliseconds' work. Between turns the coordinator reads and sends heartbeats, so one that
   * has too much to do is only late, and is not taken for dead. And answers are on their way to
   * clients while others are being built.
   */
  private static final int QUERIES_PER_TURN = 1_500;

  /** A turn ends early once its queries have taken this many steps. */
  static final long STEPS_PER_TURN = 75_000;

  /**
   * A term with keys, or in a formula, takes as long as this many queries of one plain aggregate.
   */
  private static final int COST_OF_A_TERM = 5;

  /** The queries that read one key of a shared term have most of a turn's work in common. */
  private static final int COST_OF_A_PICK = 1;

  private final BitSet waiting = new BitSet();
  private final BitSet watched = new BitSet();
  private final BitSet tooWide = new BitSet();
  private final BitSet held = new BitSet();
  private final BitSet settled = new BitSet();
  private final BitSet finished = new BitSet();

  /** The queries that wait for all of a lower {@linkplain TimeBudget#rankOf rank}, by their own. */
  private final NavigableMap<Integer, BitSet> postponed = new TreeMap<>();

  /** By a time on the monotonic clock, the queries to look at again if they are still too wide. */
  private final NavigableMap<Long, BitSet> tooWideUntilUs = new TreeMap<>();

  /** Where the last turn left off, so that a query that is put back does not jump the queue. */
  private int cursor;

  /** Has a query looked at again, unless it is finished. */
  void add(int query) {
    if (!finished.get(query)) {
      waiting.set(query);
    }
  }

  void addAll(BitSet queries) {
    waiting.or(queries);
    waiting.andNot(finished);
  }

  /** The same, but for those whose answers only new evidence could change. */
  void addUnsettled(BitSet queries) {
    BitSet unsettled = (BitSet) queries.clone();
    unsettled.andNot(settled);
    addAll(unsettled);
  }

  /** Its own clients wait for only some of the answers that a coordinator makes. */
  void markWatched(int query) {
    watched.set(query);
  }

  /** Has a query looked at again at some time, if it is too wide then. */
  void addIfTooWideAt(long atUs, int query) {
    tooWideUntilUs.computeIfAbsent(atUs, first -> new BitSet()).set(query);
  }

  /** Adds the queries whose time has come. */
  void addDue(long nowUs) {
    while (!tooWideUntilUs.isEmpty() && tooWideUntilUs.firstKey() <= nowUs) {
      BitSet due = tooWideUntilUs.pollFirstEntry().getValue();
      due.and(tooWide);
      addAll(due);
    }
  }

  long nextDueUs() {
    return tooWideUntilUs.isEmpty() ? Long.MAX_VALUE : tooWideUntilUs.firstKey();
  }

  /** The query has been revised, or its number has gone to another. */
  void reopen(int query) {
    finished.clear(query);
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  boolean hasAnyBesides(BitSet some) {
    if (!waiting.intersects(some)) {
      return !waiting.isEmpty();
    }
    BitSet others = (BitSet) waiting.clone();
    others.andNot(some);
    return !others.isEmpty();
  }

  /** One turn's queries. Those that share a term come together, so that it is merged only once. */
  List<LiveQuery> takeSome(TermRegistry registry) {
    BitSet candidates = (BitSet) waiting.clone();
    candidates.andNot(registry.shed());
    if (candidates.isEmpty()) {
      candidates.or(waiting);
    }
    int rank = keepLowestRank(candidates);
    if (candidates.intersects(registry.critical())) {
      candidates.and(registry.critical());
    } else if (candidates.intersects(watched)) {
      candidates.and(watched);
    }
    List<LiveQuery> taken = new ArrayList<>();
    int cost = 0;
    long steps = 0;
    while (cost < QUERIES_PER_TURN && steps <= STEPS_PER_TURN && !candidates.isEmpty()) {
      int next = candidates.nextSetBit(cursor);
      cursor = next >= 0 ? next : candidates.nextSetBit(0);
      LiveQuery first = registry.withNumber(cursor);
      if (first == null) {
        candidates.clear(cursor);
        take(cursor);
        continue;
      }
      for (LiveQuery query : withSharers(first, candidates)) {
        int itsRank = registry.time().rankOf(query.standing());
        if (itsRank > rank) {
          postponed.computeIfAbsent(itsRank, absent -> new BitSet()).set(query.number());
        } else {
          take(query.number());
          taken.add(query);
          cost += costOf(query);
          steps += registry.time().stepsMeasured(query.standing().id());
        }
      }
    }
    return taken;
  }

  void markTooWide(int query) {
    tooWide.set(query);
  }

  List<LiveQuery> tooWideAmong(Collection<LiveGroup> groups) {
    return groups.stream()
        .map(LiveGroup::query)
        .filter(query -> tooWide.get(query.number()))
        .toList();
  }

  /** The query's answer is held back, until it is next taken. */
  void markHeld(int query) {
    held.set(query);
  }

  boolean isAnyHeld() {
    return !held.isEmpty();
  }

  /** The query has been answered, and nothing that it lacks is awaited. */
  void markSettled(int query) {
    settled.set(query);
  }

  boolean isSettled(int query) {
    return settled.get(query);
  }

  void markFinished(int query) {
    finished.set(query);
  }

  private static int costOf(LiveQuery query) {
    Expression expression = query.standing().query().expression();
    boolean isPlain =
        expression.formula() instanceof Formula.Leaf && !expression.terms().get(0).hasKeys();
    if (!expression.picks().isEmpty()) {
      return COST_OF_A_PICK;
    }
    return isPlain ? 1 : COST_OF_A_TERM * query.terms().size();
  }

  /** Removes the candidates that wait for others, and returns the rank of the rest. */
  private int keepLowestRank(BitSet candidates) {
    for (Map.Entry<Integer, BitSet> ofRank : postponed.descendingMap().entrySet()) {
      BitSet lower = (BitSet) candidates.clone();
      lower.andNot(ofRank.getValue());
      if (lower.isEmpty()) {
        return ofRank.getKey();
      }
      candidates.and(lower);
    }
    return 0;
  }

  /** Removes from the candidates a query and those that share its only term, and returns them. */
  private static List<LiveQuery> withSharers(LiveQuery first, BitSet candidates) {
    candidates.clear(first.number());
    if (first.terms().size() != 1 || first.terms().get(0).groups().size() == 1) {
      return List.of(first);
    }
    List<LiveQuery> queries = new ArrayList<>();
    queries.add(first);
    for (LiveGroup sharer : first.terms().get(0).groups()) {
      if (candidates.get(sharer.query().number())) {
        candidates.clear(sharer.query().number());
        queries.add(sharer.query());
      }
    }
    return queries;
  }

  private void take(int query) {
    waiting.clear(query);
    tooWide.clear(query);
    held.clear(query);
    settled.clear(query);
  }
}
