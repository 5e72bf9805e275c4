package io.leeway.coordinator.terms;

import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.AllowedWidth;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Roster;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A term that at least one standing query needs. */
public final class LiveTerm {
  private final Term term;
  private final long key;
  private final long serial;
  private final MemberSetCache membership;
  private final Reduction reduction;
  private final List<LiveGroup> groups = new ArrayList<>(1);
  private final TermStatistics statistics = new TermStatistics();

  // Of the roster last asked about. A beat asks many times, and each look-up would miss the cache.
  private @Nullable Roster roster;
  private MemberSet scope = MemberSet.NONE;
  private int metric;

  LiveTerm(Term term, long serial, MemberSetCache membership) {
    this.serial = serial;
    this.reduction = term.reduction();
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

  /** Greater for a term that came into the book later. */
  public long serial() {
    return serial;
  }

  public Reduction reduction() {
    return reduction;
  }

  public MemberSet scope(Roster in) {
    turnTo(in);
    return scope;
  }

  /** The index of its metric; negative if the roster has none of that name. */
  public int metricIn(Roster in) {
    turnTo(in);
    return metric;
  }

  /** The values that it goes into. Empty once the last of them has gone. */
  public Collection<LiveGroup> groups() {
    return groups;
  }

  public TermStatistics statistics() {
    return statistics;
  }

  /** What the strictest query allows if the term's value is in this interval. */
  public AllowedWidth allowance(Interval value, Metric metric, int members) {
    AllowedWidth strictest = new AllowedWidth(Double.POSITIVE_INFINITY, false);
    for (LiveGroup group : groups) {
      AllowedWidth allowance = group.allowance(this, value, metric, members);
      strictest = allowance.ticks() < strictest.ticks() ? allowance : strictest;
    }
    return strictest;
  }

  /** A ratio may have the same term above and below. */
  void join(LiveGroup group) {
    if (groups.isEmpty() || groups.get(groups.size() - 1) != group) {
      groups.add(group);
    }
  }

  void leave(LiveGroup group) {
    groups.remove(group);
  }

  MemberSetCache membership() {
    return membership;
  }

  private void turnTo(Roster other) {
    if (other != roster) {
      roster = other;
      scope = membership.in(other);
      metric = other.metricIndex(term.metric());
    }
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
