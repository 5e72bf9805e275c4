package io.leeway.coordinator.admission;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Roster;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Serves just the queries that another thread's {@link QueryBudget} does, and so prices none. It
 * still meters each evaluation.
 */
public final class DelegatedBudget implements Budget {
  private final TimeBudget time = new TimeBudget();
  private final Map<String, Query> known = new HashMap<>();
  private final Set<String> served = new HashSet<>();

  /** Takes the other thread's word on a query that has been put, and returns whether it is news. */
  public boolean setServed(String id, boolean isServed) {
    return isServed ? served.add(id) : served.remove(id);
  }

  /** A query that asks something new may be far larger, so it waits for that word again. */
  @Override
  public void put(StandingQuery standing) {
    Query before = known.put(standing.id(), standing.query());
    if (before != null && !before.asksTheSameAs(standing.query())) {
      served.remove(standing.id());
      time.remove(standing.id());
    }
    time.put(standing, Cost.ofText(standing.query()));
  }

  @Override
  public void remove(String id) {
    known.remove(id);
    served.remove(id);
    time.remove(id);
  }

  @Override
  public List<String> review(Collection<Roster> rosters) {
    time.review();
    return List.of();
  }

  @Override
  public boolean serves(String id) {
    return served.contains(id);
  }

  @Override
  public boolean isTooSlow(String id) {
    return false;
  }

  @Override
  public boolean maySummarise(String id) {
    return false;
  }

  @Override
  public long weightOf(String id) {
    return 0;
  }

  @Override
  public TimeBudget time() {
    return time;
  }
}
