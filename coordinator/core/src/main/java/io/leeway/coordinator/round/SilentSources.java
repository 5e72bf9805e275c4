package io.leeway.coordinator.round;

import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.BitSet;
import java.util.Map;

/**
 * Who reported at one beat.
 *
 * @param beatUs the smallest long if no beat has closed
 */
public record SilentSources(long beatUs, Roster roster, Map<Integer, BitSet> silentByZone) {
  /** Whether any coordinator had a digest of the zone. */
  public boolean wasHeard(Zone zone) {
    return silentByZone.containsKey(zone.number());
  }

  /**
   * The positions of the zone's sources that did not report: all, if the zone was not heard. Those
   * in maintenance are left out.
   */
  public BitSet silentIn(Zone zone) {
    BitSet everyone = zone.occupied();
    everyone.and(silentByZone.getOrDefault(zone.number(), everyone));
    zone.maintenance().keySet().forEach(id -> everyone.clear(zone.positionOf(id)));
    return everyone;
  }
}
