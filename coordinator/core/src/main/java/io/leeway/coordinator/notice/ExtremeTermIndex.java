package io.leeway.coordinator.notice;

import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The max and min terms that have members in one version of a zone. It is only ever added to, since
 * indexing every term again for each new query would hold up a beat.
 */
final class ExtremeTermIndex {
  private final Zone zone;
  private final Map<String, Map<Positions, List<LiveTerm>>> byMetric = new HashMap<>();
  private long newestSerial = Long.MIN_VALUE;

  ExtremeTermIndex(Zone zone) {
    this.zone = zone;
  }

  boolean isOf(Zone version) {
    return version == zone;
  }

  /**
   * Takes in the terms that it has not seen yet.
   *
   * @param roster one that has this version of the zone
   */
  void catchUp(List<LiveTerm> oldestFirst, Roster roster) {
    int firstNew = oldestFirst.size();
    while (firstNew > 0 && oldestFirst.get(firstNew - 1).serial() > newestSerial) {
      firstNew--;
    }
    if (firstNew < oldestFirst.size()) {
      byMetric.values().forEach(ExtremeTermIndex::dropDeleted);
    }
    for (LiveTerm term : oldestFirst.subList(firstNew, oldestFirst.size())) {
      newestSerial = term.serial();
      Slice slice = term.resolveMembers(roster).slice(zone.number());
      if (slice != null) {
        byMetric
            .computeIfAbsent(term.term().metric(), metric -> new LinkedHashMap<>())
            .computeIfAbsent(slice.positions(), members -> new ArrayList<>())
            .add(term);
      }
    }
  }

  List<LiveTerm> watching(String metric, int source) {
    List<LiveTerm> watching = new ArrayList<>();
    for (var watched : byMetric.getOrDefault(metric, Map.of()).entrySet()) {
      if (watched.getKey().contains(source)) {
        watching.addAll(watched.getValue());
      }
    }
    return watching;
  }

  private static void dropDeleted(Map<Positions, List<LiveTerm>> byMembers) {
    byMembers.values().forEach(terms -> terms.removeIf(term -> term.groups().isEmpty()));
    byMembers.values().removeIf(List::isEmpty);
  }
}
