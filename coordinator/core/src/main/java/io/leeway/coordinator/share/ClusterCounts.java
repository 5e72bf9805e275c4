package io.leeway.coordinator.share;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.delivery.LatestAnswers;
import io.leeway.coordinator.frame.AnswerCounts;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.protocol.time.TimeFix;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Counts the answers to all the cluster's queries. A coordinator that answers only a share adds up
 * what each home counted when the last beat closed.
 */
public final class ClusterCounts {
  private final AnsweredQueries answered;
  private final LatestAnswers latestAnswers;
  private final Peers peers;
  private final Subscribers subscribers;
  private final Map<String, AnswerCounts> byPeer = new HashMap<>();
  private AnswerCounts own = AnswerCounts.NONE;

  ClusterCounts(
      AnsweredQueries answered, LatestAnswers latestAnswers, Peers peers, Subscribers subscribers) {
    this.answered = answered;
    this.latestAnswers = latestAnswers;
    this.peers = peers;
    this.subscribers = subscribers;
  }

  /** As last sent. */
  AnswerCounts own() {
    return own;
  }

  public void onCounts(String peer, AnswerCounts counts) {
    byPeer.put(peer, counts);
    byPeer.keySet().retainAll(peers.ids());
  }

  /** Tells the peers if the counts have changed. */
  void onBeatClosed(TimeFix now) {
    if (subscribers.doesAnyShare() || !answered.areAll()) {
      AnswerCounts counts = count(answered.atHome().stream().map(LiveQuery::standing), now);
      if (!counts.equals(own)) {
        own = counts;
        peers.broadcast(counts);
      }
    }
  }

  /** A peer that is out of touch or evicted is left out, since its queries get other homes. */
  public AnswerCounts total(Catalog catalog, TimeFix now) {
    if (answered.areAll()) {
      return count(catalog.queries().values().stream(), now);
    }
    return byPeer.entrySet().stream()
        .filter(peer -> catalog.placement().isActive(peer.getKey()))
        .filter(peer -> peers.isInTouch(peer.getKey(), now.monotonicUs()))
        .map(Map.Entry::getValue)
        .reduce(own, AnswerCounts::plus)
        .atMost(catalog.countShownQueries());
  }

  private AnswerCounts count(Stream<StandingQuery> queries, TimeFix now) {
    long nowUs = now.time().latestUs();
    return AnswerCounts.of(
        queries
            .filter(query -> !query.isQuestion() && !query.isOfSteps())
            .map(query -> latestAnswers.current(query, nowUs))
            .flatMap(Stream::ofNullable)
            .map(latestAnswers::asShown));
  }
}
