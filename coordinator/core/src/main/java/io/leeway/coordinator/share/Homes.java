package io.leeway.coordinator.share;

import io.leeway.catalog.state.Placement;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.model.roster.Roster;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The queries of which this coordinator is the home. It answers them even if no client asks, and
 * sends the others the feedback that they need to probe and to plan.
 *
 * <p>A query's home is the owner of one of the zones that it has members in. So a query over one
 * zone needs nothing from any peer, a regional query has a home in its region, and homes fail over
 * with their zones. The first coordinator stands in for an owner while there is none. Coordinators
 * may disagree about a home for a while. That costs only messages, or a probe that is not made.
 *
 * <p>An alert is also answered by that zone's successor, so that it misses no beat when its home
 * fails. If the zone has no successor, every coordinator stands in for one.
 */
final class Homes {
  private final String self;
  private final TermRegistry registry;
  private final List<LiveQuery> queries = new ArrayList<>();
  private final BitSet numbers = new BitSet();
  private final LongSet terms = new LongOpenHashSet();

  Homes(String self, TermRegistry registry) {
    this.self = self;
    this.registry = registry;
  }

  List<LiveQuery> queries() {
    return queries;
  }

  /**
   * Returns the numbers of its own queries, and of the alerts that it answers beside their homes.
   */
  BitSet numbers() {
    return (BitSet) numbers.clone();
  }

  boolean includes(LiveTerm term) {
    return terms.contains(term.key());
  }

  void update(Roster roster, Placement placement) {
    queries.clear();
    terms.clear();
    numbers.clear();
    boolean isFirst =
        placement.coordinators().stream().limit(1).anyMatch(first -> first.id().equals(self));
    for (LiveQuery query : registry.queries()) {
      int zone = zoneOf(query, roster);
      boolean isOwned = zone < roster.zones().size() && placement.ownerOf(zone) != null;
      if (isOwned ? placement.owns(self, zone) : isFirst) {
        queries.add(query);
        numbers.set(query.number());
        query.terms().forEach(term -> terms.add(term.key()));
      } else if (query.standing().query().alert() != null) {
        String successor = isOwned ? placement.of(roster.zones().get(zone)).successor() : self;
        numbers.set(query.number(), successor.equals(self) || !placement.isActive(successor));
      }
    }
  }

  /** It depends only on the terms, so queries that differ only in their bounds share a home. */
  private static int zoneOf(LiveQuery query, Roster roster) {
    long key = query.standing().id().hashCode();
    IntList zones = IntList.of();
    for (LiveTerm term : query.terms()) {
      if (zones.isEmpty() || term.key() < key) {
        IntList ofTerm = term.resolveMembers(roster).zoneNumbers();
        if (!ofTerm.isEmpty()) {
          key = term.key();
          zones = ofTerm;
        }
      }
    }
    return zones.isEmpty()
        ? Math.floorMod(key, Math.max(1, roster.zones().size()))
        : zones.getInt(Math.floorMod(key, zones.size()));
  }
}
