package io.leeway.coordinator.load;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.frame.WatchedQueries;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.TermRegistry;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives each query its {@link Rank}, by what all coordinators have said that their clients want.
 */
final class Ranks {
  /** Looking at every query takes as long as answering many, and there is no time to spare. */
  private static final int BEATS_PER_ORDER = 8;

  private static final int BEATS_PER_TELLING = 3;

  private final TermRegistry registry;
  private final Peers peers;
  private final Predicate<String> isWantedHere;
  private final Map<String, WatchedQueries> byPeer = new HashMap<>();

  /** What the peers were last told. This coordinator goes by it too, so that they agree. */
  private WatchedQueries own = WatchedQueries.NONE;

  private @Nullable ShedOrder order;
  private long orderedAtChange;
  private long toldAtBeat;

  Ranks(TermRegistry registry, Peers peers, Predicate<String> isWantedHere) {
    this.registry = registry;
    this.peers = peers;
    this.isWantedHere = isWantedHere;
  }

  WatchedQueries own() {
    return own;
  }

  void onWatched(String peer, WatchedQueries watched) {
    byPeer.put(peer, watched);
    orderedAtChange = -1;
  }

  /** Tells the peers what this coordinator's clients want, if that has changed. */
  void tellPeers(long beat) {
    if (Math.abs(beat - toldAtBeat) < BEATS_PER_TELLING) {
      return;
    }
    toldAtBeat = beat;
    WatchedQueries present =
        new WatchedQueries(
            registry.queries().stream()
                .map(query -> query.standing().id())
                .filter(isWantedHere)
                .map(String::hashCode)
                .toList());
    if (!present.equals(own)) {
      own = present;
      orderedAtChange = -1;
      peers.broadcast(own);
    }
  }

  /** Weights follow the roster, so all coordinators work the order out afresh at the same beats. */
  void onBeat(long beat) {
    order = beat % BEATS_PER_ORDER == 0 ? null : order;
  }

  /** Returns an order that may lack the latest changes, which is enough for setting a level. */
  ShedOrder recentOrder() {
    return order == null ? order() : order;
  }

  ShedOrder order() {
    if (order == null || orderedAtChange != registry.queryChanges()) {
      orderedAtChange = registry.queryChanges();
      order = findOrder();
    }
    return order;
  }

  private ShedOrder findOrder() {
    byPeer.keySet().retainAll(peers.ids());
    IntSet watched = new IntOpenHashSet(own.idHashes());
    byPeer.values().forEach(ofPeer -> watched.addAll(ofPeer.idHashes()));
    List<ShedOrder.Entry> entries =
        registry.queries().stream()
            .filter(query -> !query.isSuspended())
            .map(query -> entryOf(query, watched))
            .toList();
    return new ShedOrder(entries);
  }

  private ShedOrder.Entry entryOf(LiveQuery query, IntSet watched) {
    StandingQuery standing = query.standing();
    return new ShedOrder.Entry(
        query.number(),
        standing.id(),
        standing.owner(),
        rankOf(query, watched),
        registry.weightOf(query),
        query.firstTermKey());
  }

  /** The ranking behind an alert only names its servers, so the alert can do without it. */
  private Rank rankOf(LiveQuery query, IntSet watched) {
    StandingQuery standing = query.standing();
    if (standing.isQuestion()) {
      return Rank.QUESTION;
    } else if (registry.critical().get(query.number())) {
      return Rank.CRITICAL;
    }
    boolean isWanted = standing.isAlertRanking() || watched.contains(standing.id().hashCode());
    return isWanted ? Rank.WATCHED : Rank.UNWATCHED;
  }
}
