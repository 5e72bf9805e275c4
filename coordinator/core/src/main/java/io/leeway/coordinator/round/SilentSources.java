package io.leeway.coordinator.round;

import io.leeway.coordinator.evidence.Partial;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.BitSet;
import java.util.Map;

/**
 * Who reported at one beat.
 *
 * @param beatUs the smallest long if no beat has closed
 */
public record SilentSources(long beatUs, Roster roster, Map<Integer, Partial.Covered> byZone) {
  /** Whether any coordinator had a digest of the zone. */
  public boolean wasHeard(Zone zone) {
    return byZone.containsKey(zone.number());
  }

  /**
   * Returns the positions of the sources that none of a zone's relays hears, if the zone was heard.
   */
  public BitSet goneFrom(Zone zone) {
    Partial.Covered covered = byZone.get(zone.number());
    if (covered == null) {
      return new BitSet();
    }
    BitSet gone = silentIn(zone);
    gone.andNot(covered.overheard());
    return gone;
  }

  /**
   * The positions of the zone's sources that did not report: all, if the zone was not heard. Those
   * in maintenance are left out.
   */
  public BitSet silentIn(Zone zone) {
    BitSet everyone = zone.occupied();
    Partial.Covered covered = byZone.get(zone.number());
    everyone.and(covered == null ? everyone : covered.silent());
    zone.maintenance().keySet().forEach(id -> everyone.clear(zone.positionOf(id)));
    return everyone;
  }
}
