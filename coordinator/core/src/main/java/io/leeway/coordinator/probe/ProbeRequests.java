package io.leeway.coordinator.probe;

import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.evidence.ZoneEvidence;
import io.leeway.link.Frame;
import io.leeway.link.Probe;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** What is still to be asked of each relay about one instant. */
final class ProbeRequests {
  private static final class Request {
    final BitSet sources = new BitSet();
    final Set<SourceSet> groups = new LinkedHashSet<>();
  }

  private final Map<RelaySession, Request> requests = new LinkedHashMap<>();
  private final Map<Integer, Integer> groupsAskedByZone = new HashMap<>();

  void askForSource(ZoneEvidence zone, int source) {
    requestTo(zone).sources.set(source);
  }

  /** Once a zone has been asked for as many groups as it allows, asks for the members instead. */
  void askForGroup(ZoneEvidence evidence, SourceSet group) {
    Zone zone = evidence.relaySession().zone();
    Positions sources = group.sources();
    if (sources.size() > 1
        && groupsAskedByZone.merge(zone.number(), 1, Integer::sum)
            <= zone.size() + Probe.SPARE_GROUPS) {
      requestTo(evidence).groups.add(group);
    } else {
      sources.addTo(requestTo(evidence).sources);
    }
  }

  void flush(long instantUs, BiConsumer<RelaySession, Frame> relays) {
    requests.forEach(
        (relaySession, request) ->
            relays.accept(
                relaySession, new Probe(instantUs, request.sources, List.copyOf(request.groups))));
    requests.clear();
  }

  private Request requestTo(ZoneEvidence zone) {
    return requests.computeIfAbsent(zone.relaySession(), relaySession -> new Request());
  }
}
