package io.leeway.coordinator.zone;

import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.link.evidence.InMaintenance;
import io.leeway.link.evidence.LastReports;
import io.leeway.link.evidence.PartnersIdle;
import io.leeway.link.evidence.Refill;
import io.leeway.model.roster.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries one zone's last reports from each of its owner's sessions to the next. Whatever any
 * coordinator has used since this one took the zone has passed through here, so they still count.
 */
final class ReportHandover {
  private LastReports reports = LastReports.NONE;
  private @Nullable String lastRelay;
  private @Nullable List<String> toldPartners;
  private List<String> toldInMaintenance = List.of();

  void onDigest(RelaySession session) {
    reports = session.lastReports();
  }

  void onNewSession(RelaySession session, RelayConnection relay) {
    boolean followsAnother = lastRelay != null && !lastRelay.equals(relay.hello().relay());
    boolean followsItself = lastRelay != null && !followsAnother;
    lastRelay = relay.hello().relay();
    toldInMaintenance = List.of();
    toldPartners = null;
    session.inherit(reports);
    if (followsAnother || followsItself || !reports.all().isEmpty()) {
      relay.link().send(new Refill(List.copyOf(reports.all()), followsAnother, followsItself));
    }
  }

  /**
   * Tells the active relay for how long its partners have stood by, whenever others are connected.
   * It needs that to trust the values that it heard before it lost its last owner.
   *
   * @param known the ids of the relays that the catalog has for the zone, which must all be here
   */
  void vouch(
      RelayConnection active,
      List<RelayConnection> relays,
      Supplier<List<String>> known,
      long nowUs) {
    List<String> partners = new ArrayList<>();
    long idleUs = Long.MAX_VALUE;
    for (RelayConnection relay : relays) {
      if (relay.hasSentStatus() && !relay.hello().relay().equals(lastRelay)) {
        partners.add(relay.hello().relay());
        idleUs = Math.min(idleUs, relay.idleForUs(nowUs));
      }
    }
    if (!partners.equals(toldPartners)) {
      toldPartners = partners;
      boolean areAllHere =
          known.get().stream().allMatch(id -> id.equals(lastRelay) || partners.contains(id));
      active.link().send(new PartnersIdle(partners, areAllHere ? idleUs : 0));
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
