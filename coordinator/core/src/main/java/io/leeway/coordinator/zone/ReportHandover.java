package io.leeway.coordinator.zone;

import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.link.evidence.InMaintenance;
import io.leeway.link.evidence.LastReports;
import io.leeway.link.evidence.Refill;
import io.leeway.model.roster.Zone;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries one zone's last reports from each of its owner's sessions to the next. Whatever any
 * coordinator has used since this one took the zone has passed through here, so they still count.
 */
final class ReportHandover {
  private LastReports reports = LastReports.NONE;
  private @Nullable String lastRelay;
  private List<String> toldInMaintenance = List.of();

  void onDigest(RelaySession session) {
    reports = session.lastReports();
  }

  void onNewSession(RelaySession session, RelayConnection relay) {
    boolean followsAnother = lastRelay != null && !lastRelay.equals(relay.hello().relay());
    lastRelay = relay.hello().relay();
    toldInMaintenance = List.of();
    session.inherit(reports);
    if (followsAnother || !reports.all().isEmpty()) {
      relay.link().send(new Refill(List.copyOf(reports.all()), followsAnother));
    }
  }

  /** Takes each version of the zone that the active relay is sent. */
  void onRoster(Zone zone, RelayConnection relay) {
    List<String> servers = List.copyOf(zone.maintenance().keySet());
    if (!servers.equals(toldInMaintenance)) {
      toldInMaintenance = servers;
      relay.link().send(new InMaintenance(servers));
    }
  }
}
