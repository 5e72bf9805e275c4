package io.leeway.coordinator.evidence;

import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import java.util.BitSet;

/** Finds the sources of one version of a zone in another, by their ids. */
final class PositionMap {
  private final long fromVersion;

  /** Negative for a source that the other version does not have. */
  private final int[] targets;

  /** The sources that have other labels in the other version. */
  private final BitSet relabelled = new BitSet();

  PositionMap(Zone from, Zone to) {
    this.fromVersion = from.version();
    this.targets = from.members().stream().mapToInt(member -> to.positionOf(member.id())).toArray();
    for (int source = 0; source < targets.length; source++) {
      relabelled.set(
          source,
          targets[source] >= 0
              && !from.members()
                  .get(source)
                  .labels()
                  .equals(to.members().get(targets[source]).labels()));
    }
  }

  boolean relabelsAny(Positions positions) {
    return positions.anyIn(relabelled);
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
