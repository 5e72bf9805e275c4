package io.leeway.coordinator.evidence;

import io.leeway.model.query.Term;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Roster;
import org.jspecify.annotations.Nullable;

/** A term, with its members and its metric in whichever roster is asked about. */
public class ResolvedTerm {
  private final Term term;
  private final long key;
  private final Reduction reduction;
  private final MemberSetCache membership;

  // Of the roster last asked about. A beat asks many times, and each look-up would miss the cache.
  private @Nullable Roster roster;
  private MemberSet scope = MemberSet.NONE;
  private int metric;

  public ResolvedTerm(Term term, MemberSetCache membership) {
    if (!membership.selector().equals(term.selector())) {
      throw new IllegalArgumentException(term + " was given the members of another selector");
    }
    this.term = term;
    this.key = term.key();
    this.reduction = term.reduction();
    this.membership = membership;
  }

  public final Term term() {
    return term;
  }

  public final long key() {
    return key;
  }

  public final Reduction reduction() {
    return reduction;
  }

  public final MemberSetCache membership() {
    return membership;
  }

  public final MemberSet scope(Roster in) {
    resolveIn(in);
    return scope;
  }

  /** The index of its metric; negative if the roster has none of that name. */
  public final int metricIn(Roster in) {
    resolveIn(in);
    return metric;
  }

  private void resolveIn(Roster other) {
    if (other != roster) {
      roster = other;
      scope = membership.in(other);
      metric = other.metricIndex(term.metric());
    }
  }
}
