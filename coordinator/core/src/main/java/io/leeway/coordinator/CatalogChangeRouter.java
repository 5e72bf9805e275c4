package io.leeway.coordinator;

import io.leeway.catalog.state.Acknowledge;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Command.Announce;
import io.leeway.catalog.state.Command.DeleteQuery;
import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.catalog.state.Command.Refuse;
import io.leeway.catalog.state.Command.RestoreQueries;
import io.leeway.catalog.state.Command.Retire;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.PageChange;
import io.leeway.catalog.state.RecordProfiles;
import io.leeway.catalog.state.RecordRead;
import io.leeway.catalog.state.TimeChange;
import io.leeway.coordinator.cluster.Failover;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.share.Sharing;
import io.leeway.coordinator.zone.RelayManager;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.Clock;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Brings the coordinator's parts up to date with each change of the catalog. */
record CatalogChangeRouter(
    CatalogReplica replica,
    Clock clock,
    QueryChangeRouter queries,
    Sharing sharing,
    Peers peers,
    Failover failover,
    RelayManager relayManager) {

  /** Returns false for the commands that are frequent, and leave the coordinators as they are. */
  static boolean mayChangePlacement(Command command) {
    return !(command instanceof PutQuery
        || command instanceof RestoreQueries
        || command instanceof DeleteQuery
        || command instanceof TimeChange.RescheduleQueries
        || command instanceof Refuse
        || command instanceof Acknowledge
        || command instanceof PageChange
        || command instanceof RecordRead
        || command instanceof RecordProfiles
        || command instanceof Retire
        || command instanceof FleetChange.RecordRuns
        || command instanceof FleetChange.MarkOutliers
        || command instanceof TimeChange.SettleRoster);
  }

  void onApplied(Command command) {
    queries.onApplied(command);
    if (command instanceof PageChange.Write write) {
      write.rows().forEach(row -> sharing.answered().onPageWritten(row.query()));
    } else if (mayChangePlacement(command)) {
      followPlacement(command);
    }
    if (command instanceof Announce announce) {
      failover.onAnnounced(announce.coordinator(), clock.monotonicUs());
    } else if (command instanceof Retire retire) {
      relayManager.onRetired(retire.sources(), replica.catalog().rosters().latestStartUs());
    } else if (command instanceof FleetChange.RetireSilent retire) {
      relayManager.onRetired(retire.sources(), retire.silentAtUs());
    } else if (command instanceof FleetChange.RecordRuns runs) {
      relayManager.onRecorded(runs);
    } else if (command instanceof FleetChange.RestoreZone restore) {
      relayManager.onRestored(restore);
    } else if (command instanceof FleetChange.RestoreSources
        || (command instanceof Command.Enrol enrol && !enrol.members().isEmpty())) {
      relayManager.onRecordsReplaced();
    }
  }

  /** Follows a replacement of the whole catalog, and returns the steps that add its new queries. */
  Iterator<Runnable> onReplaced() {
    relayManager.onRecordsReplaced();
    Iterator<Runnable> steps = queries.onReplaced();
    syncPlacement();
    sharing.answered().onAnyChange();
    return steps;
  }

  /**
   * Commands about one zone come by the thousand, and must not each have all zones placed again.
   */
  private void followPlacement(Command command) {
    String zone = onlyZoneOf(command);
    if (command instanceof Command.RecordRelays seen) {
      seen.byZone().keySet().stream().sorted().forEach(relayManager::onZoneChanged);
    } else if (zone != null) {
      relayManager.onZoneChanged(zone);
      sharing.answered().onPlacementChanged();
    } else {
      syncPlacement();
      if (!(command instanceof Command.Measure || command instanceof Command.Move)) {
        sharing.answered().onAnyChange();
      }
    }
  }

  /** Returns the name of the one zone that a command is about, or null if there is no such zone. */
  private @Nullable String onlyZoneOf(Command command) {
    Zone numbered = null;
    if (command instanceof Command.Enrol enrol && enrol.members().isEmpty()) {
      return enrol.zone();
    } else if (command instanceof FleetChange.PinZone pin) {
      return pin.zone();
    } else if (command instanceof Command.Adopt adopt) {
      numbered = replica.catalog().rosters().latest().zone(adopt.zone());
    } else if (command instanceof Command.Avoid avoid) {
      numbered = replica.catalog().rosters().latest().zone(avoid.zone());
    }
    return numbered == null ? null : numbered.name();
  }

  private void syncPlacement() {
    peers.sync(replica.catalog().placement(), clock.monotonicUs());
    relayManager.onCatalogChanged();
    sharing.answered().onPlacementChanged();
  }
}
