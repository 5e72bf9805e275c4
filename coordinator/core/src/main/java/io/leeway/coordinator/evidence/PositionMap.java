package io.leeway.coordinator.evidence;

import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import java.util.BitSet;

/** Finds the sources of one version of a zone in another, by their ids. */
final class PositionMap {
  private final long fromVersion;

  /** Negative for a source that the other version does not have. */
  private final int[] targets;

  /**
   * The sources that have other labels, fewer gauges, or gauges in place of series, in the other
   * version.
   */
  private final BitSet altered = new BitSet();

  PositionMap(Zone from, Zone to) {
    this.fromVersion = from.version();
    this.targets = from.members().stream().mapToInt(member -> to.positionOf(member.id())).toArray();
    for (int source = 0; source < targets.length; source++) {
      altered.set(
          source,
          targets[source] >= 0 && isAltered(from.member(source), to.member(targets[source])));
    }
  }

  private static boolean isAltered(Member from, Member to) {
    return !from.labels().equals(to.labels())
        || (!from.metrics().equals(to.metrics())
            && (from.metrics().inputs()
                || !to.metrics().names().containsAll(from.metrics().names())));
  }

  boolean altersAny(Positions positions) {
    return positions.anyIn(altered);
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
