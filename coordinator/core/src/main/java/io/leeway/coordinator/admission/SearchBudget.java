package io.leeway.coordinator.admission;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Query;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import java.util.List;
import java.util.Set;

/**
 * Limits the steps that it takes to find the queries' members, which a coordinator does in full
 * when it starts and in part whenever the roster changes. The steps are predicted, so a query that
 * is suspended is not searched for at all.
 */
final class SearchBudget {
  private static final long STEPS_PER_QUERY = 2_500_000;
  private static final long STEPS_PER_TOKEN = 50_000_000;

  /** With half a step for each source, this covers two lists of ids or a few short patterns. */
  private static final long ORDINARY_STEPS = 10_000;

  /** Predictions are made again when the fleet has grown or shrunk by an eighth. */
  private static final int TOLERANCE = 8;

  private final TimeShares shares = new TimeShares(STEPS_PER_QUERY, STEPS_PER_TOKEN);
  private final RosterScanner scanner;
  private Roster roster = Roster.EMPTY;
  private int sourcesWhenPredicted;

  SearchBudget(RosterScanner scanner) {
    this.scanner = scanner;
  }

  boolean serves(String id) {
    return shares.serves(id);
  }

  List<BudgetUse> budgets() {
    return shares.budgets("search_steps");
  }

  Set<String> suspended() {
    return shares.suspended();
  }

  boolean isTooCostly(Query query, Roster latest) {
    return excessOf(query, latest) > STEPS_PER_QUERY;
  }

  void put(StandingQuery standing) {
    shares.put(standing, excessOf(standing.query(), roster));
  }

  void remove(String id) {
    shares.remove(id);
  }

  /** Decides afresh, and returns the ids of the queries that it suspends or resumes. */
  Set<String> review(Roster newest, Iterable<StandingQuery> all) {
    roster = newest;
    if (Math.abs(roster.sources() - sourcesWhenPredicted) > sourcesWhenPredicted / TOLERANCE) {
      sourcesWhenPredicted = roster.sources();
      all.forEach(standing -> shares.update(standing, excessOf(standing.query(), roster)));
    }
    return shares.review();
  }

  /** An older version accepted patterns that are too costly even to compile. */
  private long excessOf(Query query, Roster in) {
    List<Selector> selectors =
        query.expression().terms().stream().map(Term::selector).distinct().toList();
    long steps =
        selectors.stream()
            .flatMap(selector -> selector.matchers().stream())
            .distinct()
            .mapToLong(Matcher::stepsToCompile)
            .sum();
    if (steps > Matcher.MAX_STEPS_TO_COMPILE) {
      return Long.MAX_VALUE;
    }
    steps += selectors.stream().mapToLong(selector -> scanner.stepsToSearch(selector, in)).sum();
    return Math.max(0, steps - ORDINARY_STEPS - in.sources() / 2);
  }
}
