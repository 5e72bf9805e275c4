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
  private MemberSet members = MemberSet.NONE;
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

  /** Searches for its members, unless they are already known for this roster. */
  public final MemberSet resolveMembers(Roster in) {
    if (in != roster) {
      roster = in;
      members = membership.resolve(in).countingFor(term.metric());
      metric = in.metricIndex(term.metric());
    }
    return members;
  }

  /** How many sources its selector picks that are in maintenance or do not have its metric. */
  final int countExcluded(Roster in) {
    return membership.resolve(in).members() - resolveMembers(in).members();
  }

  /** The index of its metric; negative if the roster has none of that name. */
  public final int metricIn(Roster in) {
    return in == roster ? metric : in.metricIndex(term.metric());
  }
}
