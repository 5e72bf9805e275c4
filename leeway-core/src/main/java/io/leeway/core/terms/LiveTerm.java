package io.leeway.core.terms;

import io.leeway.core.catalog.StandingQuery;
import io.leeway.core.metric.Interval;
import io.leeway.core.metric.Metric;
import io.leeway.core.metric.Range;
import io.leeway.core.query.Aggregate;
import io.leeway.core.query.Query;
import io.leeway.core.query.Term;
import io.leeway.core.reduction.Allowance;
import io.leeway.core.reduction.Reduction;
import io.leeway.core.roster.Roster;
import io.leeway.core.roster.Scope;
import java.util.Collection;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A term that at least one standing query needs. */
public final class LiveTerm {
  private final Term term;
  private final long key;
  private final Membership membership;
  private final SortedMap<String, StandingQuery> queries = new TreeMap<>();
  private final Experience experience = new Experience();

  LiveTerm(Term term, Membership membership) {
    this.term = term;
    this.key = term.key();
    this.membership = membership;
  }

  public Term term() {
    return term;
  }

  public long key() {
    return key;
  }

  public Reduction reduction() {
    return term.reduction();
  }

  public Scope scope(Roster roster) {
    return membership.in(roster);
  }

  /** Empty once the last of them has gone. */
  public Collection<StandingQuery> queries() {
    return queries.values();
  }

  public Experience experience() {
    return experience;
  }

  /** What the strictest query allows if the term's value is in this interval. */
  public Allowance allowance(Interval value, Metric metric, int members) {
    Range total = metric.range(value);
    Allowance strictest = new Allowance(Double.POSITIVE_INFINITY, false);
    for (StandingQuery standing : queries.values()) {
      Query query = standing.query();
      int divisor = query.aggregate() == Aggregate.AVG ? Math.max(1, members) : 1;
      Range range = total.dividedBy(divisor);
      double ticks = query.bound().allowedWidth(range) * divisor / metric.tick();
      if (ticks < strictest.ticks()) {
        strictest = new Allowance(ticks, query.bound().isRelativeAt(range));
      }
    }
    return strictest;
  }

  void put(StandingQuery query) {
    queries.put(query.id(), query);
  }

  void remove(String id) {
    queries.remove(id);
  }

  Membership membership() {
    return membership;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(key);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }
}
