package io.leeway.coordinator.estimate;

import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.MovePlan.Kind;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Roster;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The members of terms, sorted into groups zone by zone. Terms with the same members share one.
 * Most plans change only the terms' targets, and so keep the groups of the last.
 */
final class PlanGroups {
  private record GroupKey(Kind kind, SourceSet members) {}

  private final Roster roster;
  private final BitSet zones;
  private final Map<Integer, Map<GroupKey, ZoneGroup>> byZone = new HashMap<>();
  private final Map<TermEstimate, List<ZoneGroup>> byTerm = new HashMap<>();

  /** Starts with no terms. */
  PlanGroups(Roster roster, BitSet zones) {
    this.roster = roster;
    this.zones = zones;
  }

  boolean areOf(Roster otherRoster, BitSet otherZones, Set<TermEstimate> terms) {
    return roster == otherRoster && zones.equals(otherZones) && byTerm.keySet().equals(terms);
  }

  void add(TermEstimate estimate) {
    LiveTerm term = estimate.term();
    Kind kind = estimate.target().kind();
    List<ZoneGroup> groups = new ArrayList<>();
    for (Slice slice : term.resolveMembers(roster).slicesIn(zones)) {
      SourceSet members =
          new SourceSet(roster.metricIndex(term.term().metric()), slice.positions());
      ZoneGroup group =
          byZone
              .computeIfAbsent(slice.zone().number(), number -> new LinkedHashMap<>())
              .computeIfAbsent(new GroupKey(kind, members), key -> new ZoneGroup(kind, members));
      group.add(estimate);
      groups.add(group);
    }
    byTerm.put(estimate, groups);
  }

  List<ZoneGroup> inZone(int zone) {
    return List.copyOf(byZone.getOrDefault(zone, Map.of()).values());
  }

  List<ZoneGroup> of(TermEstimate term) {
    return byTerm.getOrDefault(term, List.of());
  }
}
