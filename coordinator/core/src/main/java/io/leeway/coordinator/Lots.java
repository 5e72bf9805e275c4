package io.leeway.coordinator;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.model.query.Term;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Deals the queries of series out to a coordinator's evaluators. Each one's queries are its
 * <i>lot</i>. Queries that select the same servers are in the same lot, so that a term which they
 * share is merged once, and is measured against all their bounds.
 *
 * <p>Hundreds of queries often pick their keys from one shared term, and would double the lot that
 * they fell in. So if there are enough lots, the last is kept for such queries.
 *
 * <p>A query of gauges is in no lot. It is cheap to answer, and its estimates and notices need its
 * results beside the plans.
 */
final class Lots {
  /** The lot of a query that the coordinator's own thread always answers. */
  static final int NONE = -1;

  /** In a set of lots, this bit stands for the queries that are in none. */
  private static final int OF_NONE = Integer.MIN_VALUE;

  private static final int FEWEST_FOR_A_LOT_OF_PICKS = 4;

  private final TermRegistry registry;
  private final BitSet[] numbers;

  /** By the keys of the terms that have been asked about since their queries changed. */
  private final Long2IntMap ofTerms = new Long2IntOpenHashMap();

  /* These are by the numbers of the queries. */
  private @Nullable LiveQuery[] dealt = {};
  private int[] lots = {};
  private final List<List<LiveTerm>> terms = new ArrayList<>();

  private BitSet replaced = new BitSet();
  private long dealtChanges = -1;
  private long termsVersion = -1;

  Lots(TermRegistry registry, int count) {
    this.registry = registry;
    this.numbers = new BitSet[count];
    Arrays.setAll(numbers, lot -> new BitSet());
  }

  /** Returns a query's lot among so many, or {@link #NONE}. It depends on its expression alone. */
  static int of(StandingQuery query, int count) {
    List<Term> terms = query.query().expression().sharedTerms();
    if (terms.isEmpty() || terms.stream().anyMatch(Term::isOfGauge)) {
      return NONE;
    }
    boolean hasLotOfPicks = count >= FEWEST_FOR_A_LOT_OF_PICKS;
    if (hasLotOfPicks && !query.query().expression().picks().isEmpty()) {
      return count - 1;
    }
    return Math.floorMod(
        HashCommon.murmurHash3(terms.get(0).selector().toString().hashCode()),
        hasLotOfPicks ? count - 1 : count);
  }

  /** Returns how many lots there are. */
  int count() {
    return numbers.length;
  }

  /** Returns false for the lot of picks while it is empty, as it is in most clusters. */
  boolean isNeeded(int lot) {
    return count() < FEWEST_FOR_A_LOT_OF_PICKS || lot < count() - 1 || !numbersOf(lot).isEmpty();
  }

  /** Returns how many queries they have in all. */
  int size() {
    return IntStream.range(0, count()).map(lot -> numbersOf(lot).cardinality()).sum();
  }

  /** Returns the numbers of a lot's queries, but for suspended ones. It is not to be changed. */
  BitSet numbersOf(int lot) {
    deal();
    return numbers[lot];
  }

  /** Returns the numbers that have gone to another query, or expression, since the last call. */
  BitSet takeReplaced() {
    deal();
    BitSet taken = replaced;
    replaced = new BitSet();
    return taken;
  }

  /** Returns a bit for each lot that has the term with this key. An unknown term may be in any. */
  int ofTerm(long key) {
    deal();
    if (termsVersion != registry.version() + registry.groupChanges()) {
      termsVersion = registry.version() + registry.groupChanges();
      forgetChangedTerms();
    }
    int bits = ofTerms.get(key);
    if (bits != 0) {
      return bits;
    }
    LiveTerm term = registry.withKey(key);
    if (term == null) {
      return -1;
    }
    for (LiveGroup group : term.groups()) {
      int lot = lots[group.query().number()];
      bits |= lot == NONE ? OF_NONE : 1 << lot;
    }
    ofTerms.put(key, bits);
    return bits;
  }

  @SuppressWarnings("ReferenceEquality") // A query keeps its list until its terms change.
  private void forgetChangedTerms() {
    while (terms.size() < dealt.length) {
      terms.add(List.of());
    }
    for (int number = 0; number < terms.size(); number++) {
      LiveQuery query = registry.withNumber(number);
      List<LiveTerm> present = query == null ? List.of() : query.terms();
      if (terms.get(number) != present) {
        terms.set(number, present).forEach(term -> ofTerms.remove(term.key()));
        present.forEach(term -> ofTerms.remove(term.key()));
      }
    }
  }

  private void deal() {
    if (dealtChanges == registry.queryChanges()) {
      return;
    }
    dealtChanges = registry.queryChanges();
    dealt = Arrays.copyOf(dealt, registry.numbers().length());
    lots = Arrays.copyOf(lots, dealt.length);
    Arrays.stream(numbers).forEach(BitSet::clear);
    for (int number = 0; number < dealt.length; number++) {
      LiveQuery query = registry.withNumber(number);
      if (query != null && query != dealt[number]) {
        lots[number] = of(query.standing(), numbers.length);
        replaced.set(number);
      }
      dealt[number] = query;
      if (query != null
          && lots[number] != NONE
          && !query.isSuspended()
          && !registry.isTooSlow(query)) {
        numbers[lots[number]].set(number);
      }
    }
  }
}
