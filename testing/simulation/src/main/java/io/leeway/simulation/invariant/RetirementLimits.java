package io.leeway.simulation.invariant;

import io.leeway.catalog.state.FleetChange;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.simulation.truth.CatalogHistory;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * However long sources are silent, those that were retired for it and have not come back are at
 * most 5% of their zone and 1% of the fleet, or else one. No zone is emptied.
 */
public final class RetirementLimits {
  private final Map<String, String> zoneOfTaken = new HashMap<>();

  public void follow(CatalogHistory history) {
    RosterChange.follow(history, this::check);
  }

  private void check(RosterChange change) {
    Set<String> remaining = RosterChange.idsIn(change.after());
    zoneOfTaken.keySet().removeAll(remaining);
    if (change.command() instanceof FleetChange.ConfirmRetirements) {
      zoneOfTaken.clear();
    } else if (change.command() instanceof FleetChange.RetireSilent) {
      for (Zone zone : change.before().zones()) {
        List<String> taken =
            zone.members().stream().map(Member::id).filter(id -> !remaining.contains(id)).toList();
        taken.forEach(id -> zoneOfTaken.put(id, zone.name()));
        if (!taken.isEmpty()) {
          require(
              Collections.frequency(zoneOfTaken.values(), zone.name()),
              zone.size() - taken.size(),
              5);
          require(zoneOfTaken.size(), remaining.size(), 1);
        }
      }
    }
  }

  private void require(int taken, int left, int percent) {
    if (left == 0 || (taken > 1 && taken * 100 > (taken + left) * percent)) {
      throw new Violation(this, zoneOfTaken + " were retired for silence, which leaves " + left);
    }
  }
}
