package io.leeway.coordinator.admission;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.roster.Roster;
import java.util.Collection;
import java.util.List;

/** Says which of one thread's queries are served, and which are suspended. */
public interface Budget {
  /** Takes a query that is new or revised. */
  void put(StandingQuery standing);

  void remove(String id);

  /**
   * Decides afresh, if anything has changed.
   *
   * @param rosters those in use, of which there must be one at least
   * @return the ids of the queries that are suspended or resumed by it, the suspended first
   */
  List<String> review(Collection<Roster> rosters);

  boolean serves(String id);

  /** Returns whether a query is suspended for its time, whatever its memory. */
  boolean isTooSlow(String id);

  /** Returns whether a query would be served, but for the time that evaluating takes here. */
  boolean maySummarise(String id);

  /** Returns what a query counts for when queries are shed, or 0 if there is no such query. */
  long weightOf(String id);

  TimeBudget time();
}
