package io.leeway.coordinator.evaluation;

import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Roster;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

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

  /** The positions of the sources that are polled for this beat's retries, by zone. */
  private final Map<Integer, BitSet> polled = new HashMap<>();

  private double savedFleets;

  void onBeat() {
    polled.clear();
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
    addMembers(query, roster, polled);
  }

  /** A source that is polled already costs nothing more. */
  private double costInFleets(LiveQuery query, Roster roster) {
    Map<Integer, BitSet> members = new HashMap<>();
    addMembers(query, roster, members);
    int sources = 0;
    for (Map.Entry<Integer, BitSet> zone : members.entrySet()) {
      zone.getValue().andNot(polled.getOrDefault(zone.getKey(), new BitSet()));
      sources += zone.getValue().cardinality();
    }
    return (double) sources / (roster.sources() + SPARE_SOURCES);
  }

  private static void addMembers(LiveQuery query, Roster roster, Map<Integer, BitSet> byZone) {
    for (LiveTerm term : query.terms()) {
      for (Slice slice : term.resolveMembers(roster).slices()) {
        slice
            .positions()
            .addTo(byZone.computeIfAbsent(slice.zone().number(), zone -> new BitSet()));
      }
    }
  }
}
