package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.model.formula.Formula;
import io.leeway.model.profile.SoughtSeries;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.protocol.time.AnswerTimes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a query asks of one of its groups. It is worked out, and held against the group's terms,
 * once for each revision of the query and not at each beat.
 */
public final class GroupQuery {
  private @Nullable Query whole;
  private @Nullable Query asked;
  private int widest = -1;
  private @Nullable ExcusedAbsence absence;
  private @Nullable Map<Integer, Unjudged> unjudgedByTerm;
  private final Map<Term, SoughtSeries> soughtByPicked = new IdentityHashMap<>(0);
  private long newUntilUs = Long.MAX_VALUE;

  /**
   * Returns the query as it is asked of the group that owns this. Throws if the group has other
   * terms.
   */
  Query of(Query query, Certifier.Group group) {
    if (query != whole) {
      Query narrowed = query.ofGroup(group.labels());
      Expression expression = narrowed.expression();
      List<Term> needed = group.isSharing() ? expression.sharedTerms() : expression.terms();
      needed = needed.subList(0, expression.termsBeforeGuards());
      for (int index = 0; index < needed.size(); index++) {
        Term term = group.terms().get(index).term();
        if (!term.equals(needed.get(index))) {
          throw new IllegalArgumentException(term + " is not what the query asks for");
        }
      }
      if (whole == null || !whole.expression().equals(query.expression())) {
        boolean testsAbsence =
            query.alert() != null
                && expression.parts().stream().anyMatch(Formula.Absent.class::isInstance);
        absence = testsAbsence ? new ExcusedAbsence() : null;
        newUntilUs = Long.MAX_VALUE;
      }
      soughtByPicked.clear();
      whole = query;
      asked = narrowed;
      widest = findWidest(needed);
    }
    return requireNonNull(asked);
  }

  /** Returns the index of a term that has all the members of the others, or else -1. */
  int widestTerm() {
    return widest;
  }

  /**
   * Returns the terms of which {@link Unjudged#observe} is true. Only an alert with a tolerance
   * passes over any server.
   */
  List<Integer> termsWithUnjudged(Query query, List<TermResult> terms) {
    if (query.alert() == null || query.tolerance().isNone()) {
      return List.of();
    }
    if (unjudgedByTerm == null) {
      unjudgedByTerm = new HashMap<>(2);
    }
    List<Integer> found = new ArrayList<>(0);
    for (int index = 0; index < terms.size(); index++) {
      if ((index == 0 || query.expression().formula().reads(index))
          && unjudgedByTerm
              .computeIfAbsent(index, Unjudged::new)
              .observe(query, terms.get(index))) {
        found.add(index);
      }
    }
    return found;
  }

  /** Returns null unless the query is an alert with an {@code absent}. */
  @Nullable ExcusedAbsence absence() {
    return absence;
  }

  /** Takes one of the query's own terms, which it reads from a shared one. */
  SoughtSeries soughtBy(Term picked) {
    return soughtByPicked.computeIfAbsent(picked, SoughtSeries::of);
  }

  /**
   * Returns whether the first evaluation here was so recent that a server which was there by then
   * may still be filling its windows.
   */
  boolean isNewAt(long instantUs) {
    if (newUntilUs == Long.MAX_VALUE) {
      newUntilUs =
          instantUs + requireNonNull(asked).expression().reachUs() + AnswerTimes.FIRST_REPORTS_US;
    }
    return instantUs < newUntilUs;
  }

  private static int findWidest(List<Term> terms) {
    return IntStream.range(0, terms.size())
        .filter(index -> terms.stream().allMatch(other -> includes(terms.get(index), other)))
        .findFirst()
        .orElse(-1);
  }

  private static boolean includes(Term term, Term other) {
    return Objects.equals(term.metricOfMembers(), other.metricOfMembers())
        && other.selector().matchers().containsAll(term.selector().matchers());
  }
}
