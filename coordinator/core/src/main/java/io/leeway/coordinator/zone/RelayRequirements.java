package io.leeway.coordinator.zone;

import io.leeway.catalog.state.Acknowledge;
import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.HistoryId;
import io.leeway.catalog.state.Hold;
import io.leeway.catalog.state.KnownRelays;
import io.leeway.coordinator.cluster.Acknowledgements;
import io.leeway.coordinator.cluster.Health;
import io.leeway.link.Requirement;
import io.leeway.protocol.time.CatalogTimes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Tells the witnesses that are connected here which revision to require. Each is told a current one
 * when it connects. After that it is told of a write only while a coordinator is late with it, or a
 * cut would often leave it requiring a revision that its own region lacks.
 *
 * <p>A witness must first reply to a trial, which requires nothing. One that can receive and not
 * send would otherwise stop its region's answers, though its word could acknowledge no write.
 */
final class RelayRequirements {
  /** Of the zones of which any one would do, so many are tried at first. */
  private static final int FIRST_TRIES = 2;

  /** With the longest ids, the word of this many relays still fits one entry of the log. */
  private static final int MOST_RECORDED = 150;

  /** Every copy has this revision, so a trial requires it. */
  private static final long OF_A_TRIAL = 0;

  /** What one link has carried in one history of the catalog. */
  static final class Told {
    private final HistoryId history;
    private boolean hasCurrent;

    /** The revision that was wanted when the last trial was sent, and when the last replied was. */
    private long tried;

    private long passed;
    private long sent;
    private long taken;

    Told(HistoryId history) {
      this.history = history;
    }
  }

  private final String self;
  private final CatalogReplica replica;
  private final Health health;
  private final Acknowledgements acknowledgements;
  private final RelayConnections connections;
  private long reviewAtUs = Long.MIN_VALUE;
  private long reviewedRevision;

  RelayRequirements(
      String self,
      CatalogReplica replica,
      Health health,
      Acknowledgements acknowledgements,
      RelayConnections connections) {
    this.self = self;
    this.replica = replica;
    this.health = health;
    this.acknowledgements = acknowledgements;
    this.connections = connections;
  }

  /** Sends a witness a current revision, unless its link has carried one. */
  void greet(RelayConnection relay) {
    Told told = toldTo(relay);
    if (!told.hasCurrent
        && health.isLoaded()
        && KnownRelays.isAmong(
            relay.placedId(), replica.catalog().witnessesOf(relay.hello().zone()))) {
      told.hasCurrent = true;
      replica.whenCurrent(
          isCurrent -> {
            told.hasCurrent = isCurrent && told.history.equals(replica.history());
            if (told.hasCurrent) {
              send(relay, replica.catalog().revision(), /* isCurrent= */ true);
            }
          });
    }
  }

  /** Takes a relay's word that it requires what it was sent. */
  void onTaken(RelayConnection relay, Requirement reply) {
    Told told = toldTo(relay);
    if (told.history.equals(new HistoryId(reply.foundedAtMs(), reply.losses()))) {
      told.passed = reply.revision() == OF_A_TRIAL ? told.tried : told.passed;
      told.taken = Math.max(told.taken, Math.min(reply.revision(), told.sent));
      reviewAtUs = Long.MIN_VALUE;
    }
  }

  /** Tells witnesses of late writes, records their replies, and returns when to be called again. */
  long poll(long nowUs) {
    // A newcomer tells nothing, since the others could agree on less for a relay that restarts.
    if (!acknowledgements.awaitsAnyPeer() || !health.mayAcknowledge()) {
      return Long.MAX_VALUE;
    }
    long heldRevision = replica.catalog().pending().latestRevision();
    if (nowUs >= reviewAtUs || reviewedRevision != heldRevision) {
      reviewAtUs = nowUs + CatalogTimes.WITNESS_REVIEW_US;
      reviewedRevision = heldRevision;
      List<Acknowledge.Required> taken = new ArrayList<>();
      findWanted(nowUs).forEach((zone, revision) -> tell(zone, revision, taken));
      if (!taken.isEmpty()) {
        acknowledgements.record(taken.stream().limit(MOST_RECORDED).toList(), nowUs);
      }
    }
    return reviewAtUs;
  }

  /** Returns, by zone number, the revision that a witness should require. */
  private SortedMap<Integer, Long> findWanted(long nowUs) {
    SortedMap<Integer, Long> wanted = new TreeMap<>();
    long late = acknowledgements.lateSince(nowUs, nowUs);
    long floor = acknowledgements.floor();
    if (late <= floor) {
      return wanted;
    }
    long veryLate = acknowledgements.lateSince(nowUs - CatalogTimes.RETRY_US, nowUs);
    Catalog catalog = replica.catalog();
    BitSet unasked = connections.numbersIn(catalog.rosters());
    // The latest holds come first, so a zone that has been chosen once needs no second look.
    for (Hold hold : catalog.pending().after(floor)) {
      if (hold.revision() > late
          || (hold.scope() != Hold.Scope.EVERY_ZONE && !hold.zones().intersects(unasked))) {
        continue;
      }
      IntStream zones = hold.zones().stream().filter(unasked::get);
      IntStream chosen =
          switch (hold.scope()) {
            case EVERY_ZONE -> unasked.stream();
            case EACH_OF -> zones;
            case EACH_OF_OWNED -> zones.filter(zone -> catalog.placement().owns(self, zone));
            case ANY_OF ->
                hold.revision() <= veryLate
                    ? zones
                    : hold.zones().stream()
                        .filter(zone -> unasked.get(zone) || wanted.containsKey(zone))
                        .limit(FIRST_TRIES);
          };
      for (int zone : chosen.toArray()) {
        unasked.clear(zone);
        wanted.putIfAbsent(zone, hold.revision());
      }
    }
    wanted
        .entrySet()
        .removeIf(one -> !catalog.pending().mayLack(one.getKey(), one.getValue(), floor));
    return wanted;
  }

  private void tell(int zone, long revision, List<Acknowledge.Required> taken) {
    Catalog catalog = replica.catalog();
    for (RelayConnection relay :
        connections.of(catalog.rosters().latest().zones().get(zone).name())) {
      String id = relay.placedId();
      Told told = toldTo(relay);
      if (catalog.pending().wouldHelp(zone, id, told.taken)) {
        taken.add(new Acknowledge.Required(zone, id, told.taken));
      }
      long allowed = Math.min(revision, told.passed);
      if (told.sent < allowed && catalog.pending().wouldHelp(zone, id, allowed)) {
        told.sent = allowed;
        send(relay, allowed, /* isCurrent= */ false);
      }
      if (told.tried == told.passed
          && told.passed < revision
          && catalog.pending().wouldHelp(zone, id, revision)) {
        told.tried = revision;
        send(relay, OF_A_TRIAL, /* isCurrent= */ false);
      }
    }
  }

  private void send(RelayConnection relay, long revision, boolean isCurrent) {
    HistoryId history = replica.history();
    relay
        .link()
        .send(new Requirement(history.foundedAtMs(), history.losses(), revision, isCurrent));
  }

  private Told toldTo(RelayConnection relay) {
    if (!relay.told().history.equals(replica.history())) {
      relay.setTold(new Told(replica.history()));
    }
    return relay.told();
  }
}
