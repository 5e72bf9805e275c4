package io.leeway.coordinator.share;

import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.SummaryReader;
import io.leeway.coordinator.evidence.SummaryWriter;
import io.leeway.coordinator.evidence.Workers;
import io.leeway.coordinator.frame.Feedback;
import io.leeway.coordinator.frame.PeerMoves;
import io.leeway.coordinator.frame.Subscription;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongPredicate;

/** Sends each peer the summaries that it has subscribed to, or all of them until it subscribes. */
public final class Subscribers implements FeedbackReaders {
  private final Peers peers;
  private final Workers workers;

  /** Only for the peers that do not want every term. */
  private final Map<String, LongSet> termsByPeer = new HashMap<>();

  /* These are the keys and values that each peer has been told on its link, and that it has told. */
  private final Map<String, SummaryWriter> sentByPeer = new HashMap<>();
  private final Map<String, SummaryReader> toldByPeer = new HashMap<>();

  /* These are the same for feedback, which has a stream of its own. */
  private final Map<String, SummaryWriter> feedbackSent = new HashMap<>();
  private final Map<String, SummaryReader> feedbackTold = new HashMap<>();

  private int changesOfSharers;

  Subscribers(Peers peers, Workers workers) {
    this.workers = workers;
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
    List<Partial> missed = List.of();
    if (before != null && subscription.kind() == Subscription.Kind.ALL) {
      missed = published.apply(term -> !before.contains(term));
    } else if (before != null && !subscription.added().isEmpty()) {
      LongSet added = new LongOpenHashSet(subscription.added());
      added.removeIf(before::contains);
      missed = published.apply(added::contains);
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
    missed.forEach(partial -> sendUnlessEmpty(peer, partial.asAmendment()));
    List.of(termsByPeer, sentByPeer, toldByPeer, feedbackSent, feedbackTold)
        .forEach(byPeer -> byPeer.keySet().retainAll(peers.ids()));
  }

  /** For a partial with news of its zones, which every peer needs. */
  public void sendToAll(Partial partial) {
    send(List.copyOf(peers.ids()), partial);
  }

  /** For a partial that only has new summaries. */
  public void sendToSubscribers(Partial partial) {
    send(peers.ids().stream().filter(peer -> partial.hasAny(wantedBy(peer))).toList(), partial);
  }

  /** Each peer has a writer of its own, so their partials are encoded side by side. */
  private void send(List<String> some, Partial partial) {
    List<SummaryWriter> writers = some.stream().map(this::writerFor).toList();
    Partial[] selected = new Partial[some.size()];
    workers.forEach(
        some.size(),
        partial.summaries().weight(),
        at -> selected[at] = partial.forPeer(wantedBy(some.get(at)), writers.get(at)));
    for (int at = 0; at < selected.length; at++) {
      peers.send(some.get(at), selected[at]);
    }
  }

  /** Returns the partials that are the first to be sent to a peer on a new link. */
  List<Partial> onNewLink(String peer, List<Partial> published) {
    sentByPeer.remove(peer);
    feedbackSent.remove(peer);
    return published.stream().map(partial -> select(peer, partial)).toList();
  }

  /** Returns a partial decoded. It must be given every one that a peer sends, in order. */
  public Partial decode(String peer, Partial partial) {
    return partial.decodedBy(toldByPeer.computeIfAbsent(peer, first -> new SummaryReader()));
  }

  /** Does the same for feedback. */
  public Feedback decode(String peer, Feedback feedback) {
    return feedback.decodedBy(feedbackTold.computeIfAbsent(peer, first -> new SummaryReader()));
  }

  private Partial select(String peer, Partial partial) {
    return partial.forPeer(wantedBy(peer), writerFor(peer));
  }

  private SummaryWriter writerFor(String peer) {
    return sentByPeer.computeIfAbsent(peer, first -> new SummaryWriter());
  }

  private LongPredicate wantedBy(String peer) {
    LongSet terms = termsByPeer.get(peer);
    return term -> terms == null || terms.contains(term);
  }

  /** Shows each peer, with a test of whether it wants the term that has some key. */
  public void forEach(BiConsumer<String, LongPredicate> action) {
    peers.ids().forEach(peer -> action.accept(peer, wantedBy(peer)));
  }

  /** Returns the peers that answer only a share of the queries, and so need feedback. */
  public Set<String> sharers() {
    return Set.copyOf(termsByPeer.keySet());
  }

  @Override
  public boolean doesAnyShare() {
    return !termsByPeer.isEmpty();
  }

  @Override
  public int changesOfSharers() {
    return changesOfSharers;
  }

  @Override
  public boolean shares(String peer) {
    return termsByPeer.containsKey(peer);
  }

  @Override
  public void send(String peer, Feedback feedback) {
    SummaryWriter link = feedbackSent.computeIfAbsent(peer, first -> SummaryWriter.withOwnKeys());
    peers.send(peer, feedback.encodedBy(link));
  }

  public void send(String peer, PeerMoves moves) {
    peers.send(peer, moves);
  }

  private void sendUnlessEmpty(String peer, Partial partial) {
    if (partial.hasAny(wantedBy(peer))) {
      peers.send(peer, select(peer, partial));
    }
  }
}
