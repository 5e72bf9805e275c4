package io.leeway.simulation.truth;

import io.leeway.link.evidence.Digest;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.Wiretap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Which servers' reports of each instant reached which relays, as seen on the wire. */
public final class Attendance implements Wiretap {

  private record ZoneAt(String zone, long instantUs) {}

  private record RelayAt(Biography.RelayLife relay, long instantUs) {}

  private final Map<Long, Set<String>> heardAnywhere = new HashMap<>();
  private final Map<RelayAt, Set<String>> heardByRelay = new HashMap<>();

  /** The servers that had been heard by each relay that ended a zone's wait for an instant. */
  private final Map<ZoneAt, Set<String>> heardInTime = new HashMap<>();

  Attendance() {}

  @Override
  public void onReceived(Host from, Host to, MessageCodec.Message message) {
    if (to instanceof RelayHost relay && message instanceof Report report) {
      heardAnywhere
          .computeIfAbsent(report.instantUs(), first -> new HashSet<>())
          .add(report.source());
      heardBy(relay, report.instantUs()).add(report.source());
    }
  }

  @Override
  public void onSent(Host from, Host to, MessageCodec.Message message) {
    if (from instanceof RelayHost relay
        && message instanceof Digest digest
        && digest.presence().complete()) {
      Set<String> heard = heardBy(relay, digest.instantUs());
      heardInTime
          .computeIfAbsent(
              new ZoneAt(relay.zone(), digest.instantUs()), first -> new HashSet<>(heard))
          .retainAll(heard);
    }
  }

  /** Returns whether any relay has had a server's report of an instant. */
  public boolean mayBeHeard(String source, long instantUs) {
    return heardAnywhere.getOrDefault(instantUs, Set.of()).contains(source);
  }

  /** Returns whether a relay of a zone ended its wait for an instant without a server's report. */
  public boolean mayBeSilent(String source, String zone, long instantUs) {
    Set<String> heard = heardInTime.get(new ZoneAt(zone, instantUs));
    return heard != null && !heard.contains(source);
  }

  private Set<String> heardBy(RelayHost relay, long instantUs) {
    return heardByRelay.computeIfAbsent(
        new RelayAt(Biography.RelayLife.of(relay), instantUs), first -> new HashSet<>());
  }
}
