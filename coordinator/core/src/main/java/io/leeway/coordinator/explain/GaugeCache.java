package io.leeway.coordinator.explain;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.round.RoundContext;
import io.leeway.link.GaugeRequest;
import io.leeway.link.GaugeStatistics;
import io.leeway.link.GaugeStatistics.OfSource;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Term;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps what relays have said of their sources' gauges when they were asked, for the versions of
 * zones that are in session. Asking is rationed, so a client that asks too often is given older
 * statistics.
 */
final class GaugeCache {
  /** Some of one zone's sources, and the session's number for a gauge, which is -1 for series. */
  record ZoneMembers(RelaySession session, int metric, Positions sources) {}

  private record Gauge(Metric metric, int position) {}

  private final RoundContext context;
  private final Map<Zone, Map<Gauge, OfSource>> byZone = new HashMap<>();

  GaugeCache(RoundContext context) {
    this.context = context;
  }

  /** Returns those of a term's members whose relays are in session with this coordinator. */
  List<ZoneMembers> ownedAmong(MemberSet members, Term term, Roster roster) {
    int metric = term.isOfGauge() ? roster.metricIndex(term.metric()) : -1;
    List<ZoneMembers> owned = new ArrayList<>();
    for (Slice slice : members.slices()) {
      RelaySession session = context.relaySessions().get(slice.zone().number());
      if (session != null && session.matches(roster)) {
        owned.add(new ZoneMembers(session, metric, slice.positions()));
      }
    }
    return owned;
  }

  void refresh(ZoneMembers members) {
    if (members.metric() >= 0 && members.sources().size() > 0) {
      context.sendToRelay(members.session(), new GaugeRequest(members.metric(), members.sources()));
    }
  }

  void put(RelaySession session, GaugeStatistics statistics) {
    require(statistics.metric() < session.metrics().size(), "an unknown metric");
    if (!byZone.containsKey(session.zone())) {
      byZone
          .keySet()
          .retainAll(
              context.relaySessions().values().stream()
                  .map(RelaySession::zone)
                  .collect(Collectors.toSet()));
    }
    Map<Gauge, OfSource> gauges = byZone.computeIfAbsent(session.zone(), first -> new HashMap<>());
    for (OfSource source : statistics.sources()) {
      require(source.position() < session.slots(), "an unknown source");
      gauges.put(new Gauge(session.metrics().get(statistics.metric()), source.position()), source);
    }
  }

  /** Leaves out the members that have not been measured. */
  Stream<OfSource> get(ZoneMembers members) {
    Map<Gauge, OfSource> gauges = byZone.getOrDefault(members.session().zone(), Map.of());
    return members.metric() < 0
        ? Stream.empty()
        : members.sources().stream()
            .mapToObj(
                position ->
                    gauges.get(
                        new Gauge(members.session().metrics().get(members.metric()), position)))
            .filter(Objects::nonNull)
            .filter(OfSource::isMeasured);
  }
}
