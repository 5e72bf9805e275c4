package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.model.keyed.Listing;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Roster;
import org.jspecify.annotations.Nullable;

/** A term, with its members and its metric in whichever roster is asked about. */
public class ResolvedTerm {
  private final Term term;
  private final long key;
  private final Reduction reduction;
  private final MemberSetCache membership;
  private final @Nullable SeriesTerm series;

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
    this.series = term.isOfGauge() ? null : new SeriesTerm(term);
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

  /** The term must be over a server expression. */
  public final SeriesTerm series() {
    return requireNonNull(series);
  }

  /** Which keys its summaries are to list, if it is over a server expression. Any is sound. */
  public Listing listing() {
    return reduction instanceof TopK top ? Listing.of(top.k()) : Listing.ALL;
  }

  /** Whether it can be evaluated: a gauge must be declared, and series need not be. */
  public final boolean existsIn(Roster in) {
    return series != null || metricIn(in) >= 0;
  }

  /** Searches for its members, unless they are already known for this roster. */
  public final MemberSet resolveMembers(Roster in) {
    if (in != roster) {
      roster = in;
      members = membership.resolve(in).countingFor(term);
      metric = findMetric(in);
    }
    return members;
  }

  /** How many sources its selector picks that are in maintenance or do not have its metric. */
  final int countExcluded(Roster in) {
    return membership.resolve(in).members() - resolveMembers(in).members();
  }

  /**
   * Whether it has no members because no source at all has its gauge, or a label that it asks for.
   * The metric may then come from exporters, so its sum is not known to be zero.
   */
  final boolean isOfUnknownGauge(Roster in) {
    if (resolveMembers(in).members() > 0) {
      return false;
    }
    return membership.resolve(in).members() > 0
        ? !in.anyoneHas(term.metric())
        : term.selector().matchers().stream().anyMatch(test -> in.lacksLabel(test.label()));
  }

  /** The index of its gauge; negative if the roster has none of that name, or it is of series. */
  public final int metricIn(Roster in) {
    return in == roster ? metric : findMetric(in);
  }

  private int findMetric(Roster in) {
    return series == null ? in.metricIndex(term.metric()) : -1;
  }
}
