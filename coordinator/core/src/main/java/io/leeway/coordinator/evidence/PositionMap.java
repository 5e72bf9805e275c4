package io.leeway.coordinator.evidence;

import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import java.util.BitSet;

/** Finds the sources of one version of a zone in another, by their ids. */
final class PositionMap {
  private final long fromVersion;

  /** Negative for a source that the other version does not have. */
  private final int[] targets;

  PositionMap(Zone from, Zone to) {
    this.fromVersion = from.version();
    this.targets = from.members().stream().mapToInt(member -> to.positionOf(member.id())).toArray();
  }

  boolean isFrom(Zone version) {
    return version.version() == fromVersion;
  }

  Positions apply(Positions positions) {
    BitSet found = new BitSet();
    for (int i = 0; i < positions.size(); i++) {
      int target = targets[positions.get(i)];
      if (target >= 0) {
        found.set(target);
      }
    }
    return Positions.of(found);
  }
}
