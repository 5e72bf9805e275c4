package io.leeway.coordinator.evaluation;

import io.leeway.coordinator.terms.LiveGroup;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Roster;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * How many sources may be polled for {@link Retries}. It is one budget for the cluster: every
 * coordinator keeps a copy, and charges it for every retry, whoever asked for it. The copies agree
 * closely enough, and a debt is repaid from later beats. It starts empty, so that a restart adds
 * nothing to it.
 */
final class RetryBudget {
  /**
   * The share of the fleet that may be polled in a beat. Each source reports once a beat anyway.
   */
  private static final double SHARE_PER_BEAT = 0.04;

  /** In fleets. A little over one, so that savings can pay for a query over the whole fleet. */
  private static final double CAPACITY = 1.1;

  /** The part of the savings that may be spent for each query that a poll can help. */
  private static final double SHARE_PER_QUERY = 0.07;

  /** Added to the size of the fleet, so that a small one is not held back. */
  private static final int SPARE_SOURCES = 200;

  /** The {@linkplain MemberSet#edition editions} of the members that this beat's retries poll. */
  private final Set<Object> polled = new HashSet<>();

  private int polledSources;

  private double savedFleets;

  void onBeat() {
    polled.clear();
    polledSources = 0;
    savedFleets = Math.min(CAPACITY, savedFleets + SHARE_PER_BEAT);
  }

  /**
   * Cheap retries come first: a costly one must help several queries, or wait until the savings are
   * about to overflow.
   */
  boolean allows(LiveQuery query, int queriesHelped, Roster roster) {
    boolean overflowing = savedFleets + SHARE_PER_BEAT > CAPACITY;
    double share = overflowing ? 1 : Math.min(1, queriesHelped * SHARE_PER_QUERY);
    return costInFleets(query, roster) <= Math.max(0, savedFleets) * share;
  }

  void charge(LiveQuery query, Roster roster) {
    savedFleets = Math.max(-CAPACITY, savedFleets - costInFleets(query, roster));
    polledSources += countNewSources(query, roster);
    query.terms().forEach(term -> polled.add(term.resolveMembers(roster).edition()));
  }

  private double costInFleets(LiveQuery query, Roster roster) {
    return (double) countNewSources(query, roster) / (roster.sources() + SPARE_SOURCES);
  }

  /**
   * Estimates from counts alone, since finding who the members are would search every zone. Members
   * that are polled already are free, and a query's terms that have as many in the same zones are
   * taken to have the same ones.
   */
  private int countNewSources(LiveQuery query, Roster roster) {
    long sources = 0;
    for (LiveGroup group : query.groups()) {
      Set<List<Object>> counted = new HashSet<>();
      for (LiveTerm term : group.terms()) {
        MemberSet members = term.resolveMembers(roster);
        if (!polled.contains(members.edition())
            && counted.add(List.of(members.members(), members.zoneNumbers()))) {
          sources += members.members();
        }
      }
    }
    return (int) Math.min(sources, Math.max(0, roster.sources() - polledSources));
  }
}
