package io.leeway.coordinator;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.FleetChange;
import io.leeway.protocol.time.TimeFix;

/**
 * Proposes the end of each maintenance window one beat ahead, so that the roster for its last beat
 * is known in time. Every coordinator does, and all but the first proposal change nothing. If none
 * gets through, each coordinator ends the window in its own copy of the roster.
 */
final class MaintenanceTimer {
  private final CatalogReplica replica;
  private boolean proposing;

  MaintenanceTimer(CatalogReplica replica) {
    this.replica = replica;
  }

  /** Returns when to be called again. */
  long poll(TimeFix now) {
    long endUs = replica.catalog().fleet().maintenance().firstEndUs();
    if (endUs == Long.MAX_VALUE || proposing) {
      return Long.MAX_VALUE;
    }
    long beatUs = replica.catalog().settings().timetable().beatUs();
    long horizonUs = now.time().earliestUs() + beatUs;
    if (horizonUs < endUs) {
      return now.monotonicUs() + Math.min(beatUs, endUs - horizonUs);
    }
    proposing = true;
    replica.submit("", new FleetChange.ExpireMaintenance(horizonUs), outcome -> proposing = false);
    return Long.MAX_VALUE;
  }
}
