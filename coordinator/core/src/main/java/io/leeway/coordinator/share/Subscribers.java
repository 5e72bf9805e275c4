package io.leeway.coordinator.share;

import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.frame.Subscription;
import io.leeway.link.Frame;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongPredicate;

/** Sends each peer the summaries that it has subscribed to, or all of them until it subscribes. */
public final class Subscribers {
  private final Peers peers;

  /** Only for the peers that do not want every term. */
  private final Map<String, LongSet> termsByPeer = new HashMap<>();

  private int changesOfSharers;

  Subscribers(Peers peers) {
    this.peers = peers;
  }

  /**
   * Takes in a subscription, and sends what the peer has missed of its new terms.
   *
   * @param published gives this coordinator's partials of some terms, for the instants that are
   *     still current
   */
  public void onSubscription(
      String peer, Subscription subscription, Function<LongPredicate, List<Partial>> published) {
    LongSet before = termsByPeer.get(peer);
    if (before != null && subscription.kind() == Subscription.Kind.ALL) {
      catchUp(peer, published.apply(term -> !before.contains(term)));
    } else if (before != null && !subscription.added().isEmpty()) {
      LongSet missed = new LongOpenHashSet(subscription.added());
      missed.removeIf(before::contains);
      catchUp(peer, published.apply(missed::contains));
    }
    changesOfSharers += subscription.kind() == Subscription.Kind.CHANGE ? 0 : 1;
    switch (subscription.kind()) {
      case ALL -> termsByPeer.remove(peer);
      case ONLY -> termsByPeer.put(peer, new LongOpenHashSet(subscription.added()));
      case CHANGE -> {
        if (before != null) {
          before.addAll(subscription.added());
          before.removeAll(new LongOpenHashSet(subscription.removed()));
        }
      }
    }
    termsByPeer.keySet().retainAll(peers.ids());
  }

  /** For a partial with news of its zones, which every peer needs. */
  public void sendToAll(Partial partial) {
    peers.ids().forEach(peer -> peers.send(peer, select(peer, partial)));
  }

  /** For a partial that only has new summaries. */
  public void sendToSubscribers(Partial partial) {
    peers.ids().forEach(peer -> sendUnlessEmpty(peer, select(peer, partial)));
  }

  /** The partial with only the summaries that this peer wants. */
  Partial select(String peer, Partial partial) {
    LongSet terms = termsByPeer.get(peer);
    return terms == null ? partial : partial.only(terms::contains);
  }

  /** Shows each peer, with a test of whether it wants the term that has some key. */
  public void forEach(BiConsumer<String, LongPredicate> action) {
    for (String peer : peers.ids()) {
      LongSet terms = termsByPeer.get(peer);
      action.accept(peer, term -> terms == null || terms.contains(term));
    }
  }

  /** Whether some peer answers only a share of the queries, and so needs feedback. */
  public boolean doesAnyShare() {
    return !termsByPeer.isEmpty();
  }

  /** Returns how often a peer has subscribed afresh, as one does that has restarted. */
  public int changesOfSharers() {
    return changesOfSharers;
  }

  public boolean shares(String peer) {
    return termsByPeer.containsKey(peer);
  }

  public void send(String peer, Frame frame) {
    peers.send(peer, frame);
  }

  private void catchUp(String peer, List<Partial> published) {
    published.forEach(partial -> sendUnlessEmpty(peer, partial.asAmendment()));
  }

  private void sendUnlessEmpty(String peer, Partial partial) {
    if (partial.summaries().size() > 0) {
      peers.send(peer, partial);
    }
  }
}
