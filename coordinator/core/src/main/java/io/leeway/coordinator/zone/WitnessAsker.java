package io.leeway.coordinator.zone;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.HistoryId;
import io.leeway.catalog.state.KnownRelays;
import io.leeway.coordinator.frame.WitnessedZones;
import io.leeway.link.RequirementAsked;
import io.leeway.link.RequirementTold;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.TimeFix;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Asks the connected relays which revision they require, when an instant lacks any other
 * confirmation. A zone is witnessed once this copy of the catalog has reached the replies of all
 * its witnesses.
 */
public final class WitnessAsker {
  /**
   * One question to all.
   *
   * @param afterUs a true time that had passed
   * @param replies by zone and then by relay, for the zones that are not witnessed yet
   */
  private record Ask(long afterUs, HistoryId history, Map<String, Map<String, Long>> replies) {}

  private final CatalogReplica replica;
  private final RelayConnections connections;
  private final NavigableMap<Long, Ask> asks = new TreeMap<>();
  private long lastNumber;
  private long askAtUs = Long.MIN_VALUE;
  private long tellAtUs = Long.MIN_VALUE;
  private long reviewedRevision;
  private boolean hasNews;

  WitnessAsker(CatalogReplica replica, RelayConnections connections) {
    this.replica = replica;
    this.connections = connections;
  }

  /** Returns a true time after which the relays were last asked, or the least. */
  public long askedUs() {
    return asks.isEmpty() ? Long.MIN_VALUE : asks.lastEntry().getValue().afterUs();
  }

  /** Forgets all that was asked, since this coordinator may no longer vouch for its time. */
  public void forget() {
    asks.clear();
  }

  /** Tells of the zones that are newly witnessed, unless it has just done so. */
  public void tell(long nowUs, Consumer<WitnessedZones> listener) {
    if (asks.isEmpty()) {
      return;
    }
    asks.values().removeIf(ask -> !ask.history().equals(replica.history()));
    hasNews |= reviewedRevision != replica.catalog().revision();
    if (hasNews && nowUs >= tellAtUs) {
      hasNews = false;
      reviewedRevision = replica.catalog().revision();
      asks.values().forEach(ask -> tellOf(ask, listener, nowUs));
    }
  }

  /**
   * Asks if that is due, and returns when to ask or to {@link #tell} next.
   *
   * @param dueUs the true time at which to ask
   */
  public long poll(TimeFix now, long dueUs) {
    if (asks.isEmpty() && dueUs == Long.MAX_VALUE) {
      return Long.MAX_VALUE;
    }
    long nowUs = now.monotonicUs();
    long oldestUs =
        now.time().earliestUs() - replica.catalog().settings().timetable().answerLifetimeUs();
    asks.values().removeIf(ask -> ask.afterUs() < oldestUs);
    long nextUs = Long.MAX_VALUE;
    if (now.time().earliestUs() >= dueUs && nowUs >= askAtUs) {
      askAtUs = nowUs + AnswerTimes.WITNESS_GAP_US;
      asks.put(++lastNumber, new Ask(now.time().earliestUs(), replica.history(), new HashMap<>()));
      connections.all().forEach(this::ask);
    } else if (dueUs != Long.MAX_VALUE) {
      nextUs = Math.max(askAtUs, now.monotonicAfter(dueUs));
    }
    return hasNews && !asks.isEmpty() ? Math.min(nextUs, tellAtUs) : nextUs;
  }

  /** Puts the latest question to a relay, which may have connected only since. */
  void ask(RelayConnection relay) {
    if (!asks.isEmpty()
        && KnownRelays.isAmong(
            relay.placedId(), replica.catalog().witnessesOf(relay.hello().zone()))) {
      HistoryId history = asks.lastEntry().getValue().history();
      relay
          .link()
          .send(new RequirementAsked(history.foundedAtMs(), history.losses(), asks.lastKey()));
    }
  }

  void onReply(RelayConnection from, RequirementTold reply) {
    Ask ask = asks.get(reply.ask());
    if (ask != null) {
      Map<String, Long> ofZone =
          ask.replies().computeIfAbsent(from.hello().zone(), first -> new HashMap<>());
      ofZone.put(from.placedId(), reply.revision());
      // A copy may list the relay without its place.
      ofZone.put(from.hello().relay(), reply.revision());
      hasNews = true;
    }
  }

  private void tellOf(Ask ask, Consumer<WitnessedZones> listener, long nowUs) {
    Catalog catalog = replica.catalog();
    BitSet zones = new BitSet();
    for (String name : List.copyOf(ask.replies().keySet())) {
      Zone zone = catalog.rosters().zoneNamed(name);
      if (zone != null && isWitnessed(name, ask, catalog)) {
        zones.set(zone.number());
        ask.replies().remove(name);
      }
    }
    if (!zones.isEmpty()) {
      tellAtUs = nowUs + AnswerTimes.AMENDMENT_US;
      listener.accept(new WitnessedZones(ask.afterUs(), catalog.revision(), zones));
    }
  }

  private static boolean isWitnessed(String zone, Ask ask, Catalog catalog) {
    Map<String, Long> replies = ask.replies().getOrDefault(zone, Map.of());
    List<String> witnesses = catalog.witnessesOf(zone);
    return !witnesses.isEmpty()
        && witnesses.stream()
            .allMatch(relay -> replies.getOrDefault(relay, Long.MAX_VALUE) <= catalog.revision());
  }
}
