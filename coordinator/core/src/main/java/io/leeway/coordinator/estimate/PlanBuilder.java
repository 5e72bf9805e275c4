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

/** Sorts the members of terms into groups, zone by zone. Terms with the same members share one. */
final class PlanBuilder {
  /** A term that is to be followed, and its groups in this coordinator's zones. */
  record Planned(TermEstimate estimate, Target target, List<ZoneGroup> groups) {}

  private record GroupKey(Kind kind, SourceSet members) {}

  private final Roster roster;
  private final BitSet zones;
  private final Map<Long, TermEstimate> existing;
  private final Map<Integer, Map<GroupKey, ZoneGroup>> byZone = new HashMap<>();
  private final List<Planned> planned = new ArrayList<>();

  /**
   * Starts a plan for these zones.
   *
   * @param existing the estimates of the last plan, by term key, which carry on
   */
  PlanBuilder(Roster roster, BitSet zones, Map<Long, TermEstimate> existing) {
    this.roster = roster;
    this.zones = zones;
    this.existing = existing;
  }

  void add(LiveTerm term) {
    TermEstimate estimate = existing.get(term.key());
    Target target = Target.of(term, roster, estimate == null ? null : estimate.target());
    if (target == null || term.metricIn(roster) < 0) {
      return;
    }
    if (estimate == null || !estimate.term().equals(term)) {
      estimate = new TermEstimate(term, target);
    }
    List<ZoneGroup> groups = new ArrayList<>();
    for (Slice slice : term.resolveMembers(roster).slicesIn(zones)) {
      SourceSet members = new SourceSet(term.metricIn(roster), slice.positions());
      ZoneGroup group =
          byZone
              .computeIfAbsent(slice.zone().number(), number -> new LinkedHashMap<>())
              .computeIfAbsent(
                  new GroupKey(target.kind(), members), key -> new ZoneGroup(members, target));
      group.add(estimate, target);
      groups.add(group);
    }
    planned.add(new Planned(estimate, target, groups));
  }

  List<ZoneGroup> groupsOf(int zone) {
    return List.copyOf(byZone.getOrDefault(zone, Map.of()).values());
  }

  List<Planned> terms() {
    return planned;
  }
}
