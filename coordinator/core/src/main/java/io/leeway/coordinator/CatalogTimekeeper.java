package io.leeway.coordinator;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.MaintenanceWindow;
import io.leeway.catalog.state.RosterHistory;
import io.leeway.catalog.state.TimeChange;
import io.leeway.coordinator.cluster.Health;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.wire.Versions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Settles each change of the roster, and brings back to the present whatever a wrong clock has
 * dated far ahead. Every coordinator whose clock may speak for the cluster does so, and all but the
 * first proposal change nothing.
 */
final class CatalogTimekeeper {
  /** So many names fit one entry of the log. Any further windows keep their stated ends. */
  private static final int MAX_WINDOWS_MOVED = 4_000;

  private final String self;
  private final CatalogReplica replica;
  private final Health health;
  private boolean proposing;

  CatalogTimekeeper(String self, CatalogReplica replica, Health health) {
    this.self = self;
    this.replica = replica;
    this.health = health;
  }

  /**
   * Whether the catalog may be told the time by this coordinator's clock. One that has met no peer
   * may do so only as the sole active coordinator, when there is no other clock to ask.
   */
  boolean speaksForCluster() {
    return health.isClockConfirmed() || (health.trustsClock() && isOnlyActiveCoordinator());
  }

  void poll(TimeFix now) {
    if (proposing || replica.catalog().version() < Versions.V6 || !speaksForCluster()) {
      return;
    }
    TimeChange change = findNeeded(replica.catalog(), now.time().latestUs());
    if (change != null) {
      proposing = true;
      replica.submit("", change, outcome -> proposing = false);
    }
  }

  private boolean isOnlyActiveCoordinator() {
    return replica.catalog().placement().coordinators().stream()
        .filter(CoordinatorEntry::active)
        .map(CoordinatorEntry::id)
        .toList()
        .equals(List.of(self));
  }

  private static @Nullable TimeChange findNeeded(Catalog catalog, long nowUs) {
    RosterHistory rosters = catalog.rosters();
    // Until a change of the lease is complete, a start may rightly be as far off as the old beat.
    long limitUs =
        catalog.leaseChange() == null
            ? CatalogTimes.latestSoundStartUs(nowUs, catalog.settings().timetable())
            : Long.MAX_VALUE;
    if (rosters.latestStartUs() > limitUs) {
      return new TimeChange.RescheduleRoster(
          rosters.latestStartUs(), findPostponedWindows(catalog, nowUs));
    } else if (!rosters.isSettledUpTo(catalog.revision())) {
      return new TimeChange.SettleRoster(catalog.revision(), nowUs);
    } else if (catalog.latestSinceUs() > limitUs) {
      return new TimeChange.RescheduleQueries(catalog.revision());
    }
    return null;
  }

  /** The windows that are not known to be in force, and so were counted from the far start. */
  private static List<String> findPostponedWindows(Catalog catalog, long nowUs) {
    Set<Long> endsInForceUs = new HashSet<>();
    Roster present = catalog.rosters().settledAt(nowUs);
    if (present != null) {
      present.zones().forEach(zone -> endsInForceUs.addAll(zone.maintenance().values()));
    }
    return catalog.fleet().maintenance().windows().values().stream()
        .filter(window -> window.untilUs() > catalog.rosters().latestStartUs())
        .filter(window -> !endsInForceUs.contains(window.untilUs()))
        .map(MaintenanceWindow::name)
        .limit(MAX_WINDOWS_MOVED)
        .toList();
  }
}
