package io.leeway.coordinator.survey;

import static io.leeway.protocol.time.LivenessTimes.SURVEY_WAIT_US;
import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.AsOwner;
import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command.RecordRelays;
import io.leeway.catalog.state.FleetChange.PinZone;
import io.leeway.catalog.state.Placement;
import io.leeway.coordinator.cluster.Health;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.frame.SurveyReply;
import io.leeway.coordinator.frame.SurveyReply.RelayReport;
import io.leeway.coordinator.frame.SurveyReply.ZoneRelays;
import io.leeway.coordinator.frame.SurveyRequest;
import io.leeway.coordinator.zone.RelayManager;
import io.leeway.model.membership.Pins;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.FailingInputs;
import io.leeway.protocol.seal.Expiry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@link Survey}s, and replies to those of the other coordinators. Only a zone's owner knows
 * its relays, so each survey asks every coordinator. Nothing is sent until a client asks.
 */
public final class Surveyor {
  /** With the longest names, this many still fit in one entry of the log. */
  private static final int ZONES_RECORDED_AT_ONCE = 10;

  private static final int MAX_FAILING_SOURCES = 1_000;

  private record Pending(
      long deadlineUs, Map<String, SurveyReply> replies, Consumer<Survey> done) {}

  private final String self;
  private final Supplier<List<Expiry>> keys;
  private final CatalogReplica replica;
  private final Peers peers;
  private final Health health;
  private final RelayManager relayManager;
  private final SortedMap<Long, Pending> pending = new TreeMap<>();
  private final Regions regions = new Regions();
  private long lastId;
  private List<String> deliveryProblems = List.of();
  private List<String> historyTroubles = List.of();
  private boolean mayLackCopies;

  public Surveyor(
      String self,
      Supplier<List<Expiry>> keys,
      CatalogReplica replica,
      Peers peers,
      Health health,
      RelayManager relayManager) {
    this.self = self;
    this.keys = keys;
    this.replica = replica;
    this.peers = peers;
    this.health = health;
    this.relayManager = relayManager;
  }

  /** Calls back once, from a later poll. */
  public void survey(long nowUs, Consumer<Survey> done) {
    SurveyRequest request = new SurveyRequest(++lastId);
    pending.put(request.id(), new Pending(nowUs + SURVEY_WAIT_US, new HashMap<>(), done));
    peers.broadcast(request);
    onReply(self, replyTo(request, nowUs));
  }

  public void onRequest(String asker, SurveyRequest request, long nowUs) {
    peers.send(asker, replyTo(request, nowUs));
  }

  public void onReply(String sender, SurveyReply reply) {
    Pending survey = pending.get(reply.requestId());
    if (survey != null) {
      survey.replies().put(sender, reply);
    }
  }

  /** Returns when to be called again. */
  public long poll(long nowUs) {
    while (!pending.isEmpty()) {
      Pending oldest = requireNonNull(pending.get(pending.firstKey()));
      if (nowUs < oldest.deadlineUs() && awaitsReply(oldest, nowUs)) {
        return oldest.deadlineUs();
      }
      pending.remove(pending.firstKey());
      oldest.done().accept(assemble(oldest.replies(), nowUs));
    }
    return Long.MAX_VALUE;
  }

  /** Has the catalog remember any new relays of this coordinator's zones, and which are gone. */
  public void recordRelays(long nowUs) {
    if (!health.mayWrite()) {
      return;
    }
    Map<String, List<String>> toRecord = new TreeMap<>();
    for (ZoneRelays zone : ownRelays(nowUs)) {
      List<String> connected = zone.relays().stream().map(RelayReport::placedId).toList();
      if (replica.catalog().knownRelays().shouldRecord(zone.zone(), connected)) {
        toRecord.put(zone.zone(), connected);
      } else if (replica.catalog().knownRelays().areAllForgotten(zone.zone())) {
        closeIfEmpty(zone.zone());
      }
      if (toRecord.size() == ZONES_RECORDED_AT_ONCE) {
        propose(toRecord);
        toRecord = new TreeMap<>();
      }
    }
    if (!toRecord.isEmpty()) {
      propose(toRecord);
    }
  }

  /**
   * A zone that is gone has no witnesses, so its region could never answer alone while its pins
   * allowed a member. A relay that returns brings its pins again with its first server.
   */
  private void closeIfEmpty(String name) {
    Catalog catalog = replica.catalog();
    Zone zone = requireNonNull(catalog.rosters().zoneNamed(name));
    Pins pins = catalog.fleet().runs().pinsOf(name);
    if (zone.size() == 0 && pins.limitAnyLabel() && !pins.allowNobody()) {
      replica.propose(
          AsOwner.ofZones(List.of(zone), new PinZone(name, pins.allowingNobody()), catalog));
    }
  }

  private void propose(Map<String, List<String>> relaysByZone) {
    List<Zone> own = zones().filter(zone -> relaysByZone.containsKey(zone.name())).toList();
    replica.propose(AsOwner.ofZones(own, new RecordRelays(relaysByZone), replica.catalog()));
  }

  private boolean awaitsReply(Pending survey, long nowUs) {
    return peers.ids().stream()
        .anyMatch(id -> peers.isInTouch(id, nowUs) && !survey.replies().containsKey(id));
  }

  private SurveyReply replyTo(SurveyRequest request, long nowUs) {
    return new SurveyReply(
        request.id(),
        health.mayWrite(),
        keys.get(),
        ownRelays(nowUs),
        failingInputs(),
        Stream.concat(waitsForAnOperator(), deliveryProblems.stream()).toList(),
        historyTroubles,
        mayLackCopies);
  }

  /** While no coordinator is established, only an operator can dismiss a dead one's process. */
  private Stream<String> waitsForAnOperator() {
    Placement placement = replica.catalog().placement();
    return placement.coordinators().stream().anyMatch(one -> placement.isEstablished(one.id()))
        ? Stream.empty()
        : placement.formerProcesses().stream()
            .map(
                name ->
                    "takes no write and enrols no server: once the old process has stopped, run leeway drain %s --forget --force"
                        .formatted(name));
  }

  /** Takes what the replies to surveys are to say of the delivery of pages. */
  public void setDeliveryProblems(List<String> problems) {
    deliveryProblems = problems;
  }

  /** Sets what has lately cost this coordinator history. */
  public void setHistoryTroubles(List<String> troubles, boolean mayLackCopies) {
    this.mayLackCopies = mayLackCopies;
    historyTroubles = troubles;
  }

  private List<FailingInputs> failingInputs() {
    return ownZones().flatMap(relayManager::failingInputsOf).limit(MAX_FAILING_SOURCES).toList();
  }

  private Stream<Zone> ownZones() {
    return zones().filter(zone -> replica.catalog().placement().owns(self, zone.number()));
  }

  private List<ZoneRelays> ownRelays(long nowUs) {
    return ownZones()
        .map(zone -> new ZoneRelays(zone.name(), relayManager.describeRelays(zone, nowUs)))
        .toList();
  }

  private Survey assemble(Map<String, SurveyReply> replies, long nowUs) {
    Catalog catalog = replica.catalog();
    Map<String, List<RelayReport>> connected = new HashMap<>();
    replies.forEach(
        (sender, reply) ->
            reply.zones().stream()
                .filter(zone -> owns(sender, zone.zone()))
                .forEach(zone -> connected.put(zone.zone(), zone.relays())));
    return new Survey(
        self,
        catalog.placement().coordinators().stream()
            .map(
                entry ->
                    new Survey.Coordinator(
                        entry, peers.isInTouch(entry.id(), nowUs), replies.get(entry.id())))
            .toList(),
        zones()
            .map(
                zone ->
                    new Survey.Zone(
                        zone.name(),
                        zone.size(),
                        catalog.fleet().runs().pinsOf(zone.name()).limitAnyLabel(),
                        catalog.knownRelays().of(zone.name()),
                        connected.get(zone.name()),
                        onlyCoordinatorOf(zone, connected.getOrDefault(zone.name(), List.of()))))
            .toList(),
        regions.of(zones().toList(), connected, catalog));
  }

  /** A successor that the relays cannot reach is replaced, until none is left. */
  private @Nullable String onlyCoordinatorOf(Zone zone, List<RelayReport> connected) {
    Placement placement = replica.catalog().placement();
    return !connected.isEmpty() && placement.hasRunOutOfSuccessors(zone)
        ? placement.of(zone).owner()
        : null;
  }

  private boolean owns(String coordinator, String zoneName) {
    Zone zone = replica.catalog().rosters().zoneNamed(zoneName);
    return zone != null && replica.catalog().placement().owns(coordinator, zone.number());
  }

  private Stream<Zone> zones() {
    return replica.catalog().rosters().latest().zones().stream()
        .filter(zone -> !zone.isOfUnenrolled());
  }
}
