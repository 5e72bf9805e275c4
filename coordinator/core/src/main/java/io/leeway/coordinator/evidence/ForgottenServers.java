package io.leeway.coordinator.evidence;

import io.leeway.link.evidence.RangeCheck;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The servers whose last values were lost with their relay and every coordinator. Any of them may
 * have left its range before the catalog could record that, so no range is assumed of it until it
 * is heard.
 */
final class ForgottenServers {
  /** By zone number. No set is empty. */
  private final Map<Integer, Set<String>> byZone = new HashMap<>();

  boolean hasAnyIn(Zone zone) {
    return byZone.containsKey(zone.number());
  }

  BitSet in(Zone zone) {
    BitSet positions = new BitSet();
    byZone.getOrDefault(zone.number(), Set.of()).stream()
        .mapToInt(zone::positionOf)
        .filter(position -> position >= 0)
        .forEach(positions::set);
    return positions;
  }

  /**
   * Takes those of a zone that its owner has forgotten, and returns whether that is news.
   *
   * @param knowsNothing whether nothing was known here of the zone's outliers
   */
  boolean learn(Zone zone, BitSet told, boolean knowsNothing) {
    if (!knowsNothing && !hasAnyIn(zone)) {
      return false;
    }
    BitSet positions = knowsNothing ? zone.occupied() : in(zone);
    positions.and(told);
    Set<String> ids =
        positions.stream().mapToObj(zone::member).map(Member::id).collect(Collectors.toSet());
    Set<String> before =
        ids.isEmpty() ? byZone.remove(zone.number()) : byZone.put(zone.number(), ids);
    return knowsNothing || !ids.equals(before);
  }

  /** Returns those of some servers that a digest does not compare with every declared range. */
  static BitSet uncomparedAmong(BitSet servers, ZoneEvidence evidence) {
    BitSet uncompared = new BitSet();
    List<Metric> metrics = evidence.relaySession().metrics();
    for (int metric = 0; metric < metrics.size(); metric++) {
      BitSet byGauge = new BitSet();
      BitSet bySeries = (BitSet) evidence.present().clone();
      for (RangeCheck check : evidence.ranges()) {
        if (check.outliers().metric() == metric) {
          byGauge.or(check.measured());
          byGauge.or(check.remembered());
          bySeries.or(check.heardBefore());
        }
      }
      String name = metrics.get(metric).name();
      servers.stream()
          .filter(at -> !(hasGauge(evidence.zone().member(at), name) ? byGauge : bySeries).get(at))
          .forEach(uncompared::set);
    }
    return uncompared;
  }

  private static boolean hasGauge(Member member, String metric) {
    return member.metrics().declared().contains(metric);
  }
}
