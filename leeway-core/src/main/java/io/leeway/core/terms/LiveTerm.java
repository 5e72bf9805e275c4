package io.leeway.core.terms;

import io.leeway.core.metric.Interval;
import io.leeway.core.metric.Metric;
import io.leeway.core.query.Term;
import io.leeway.core.reduction.Allowance;
import io.leeway.core.reduction.Reduction;
import io.leeway.core.roster.Roster;
import io.leeway.core.roster.Scope;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A term that at least one standing query needs. */
public final class LiveTerm {
  private final Term term;
  private final long key;
  private final Membership membership;
  private final Set<LiveGroup> groups = new LinkedHashSet<>();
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

  /** The values that it goes into. Empty once the last of them has gone. */
  public Collection<LiveGroup> groups() {
    return groups;
  }

  public Experience experience() {
    return experience;
  }

  /** What the strictest query allows if the term's value is in this interval. */
  public Allowance allowance(Interval value, Metric metric, int members) {
    Allowance strictest = new Allowance(Double.POSITIVE_INFINITY, false);
    for (LiveGroup group : groups) {
      Allowance allowance = group.allowance(this, value, metric, members);
      strictest = allowance.ticks() < strictest.ticks() ? allowance : strictest;
    }
    return strictest;
  }

  void join(LiveGroup group) {
    groups.add(group);
  }

  void leave(LiveGroup group) {
    groups.remove(group);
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
