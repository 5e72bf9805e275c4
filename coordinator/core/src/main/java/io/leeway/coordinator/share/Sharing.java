package io.leeway.coordinator.share;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Placement;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.delivery.LatestAnswers;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.Workers;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.Frame;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.SharingTimes;
import io.leeway.protocol.time.TimeFix;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/**
 * How this coordinator shares the work of answering with its peers.
 *
 * <p>It answers {@link AnsweredQueries some of the queries} from every coordinator's partial, so no
 * answer takes an extra hop. It subscribes to those queries' terms, and {@link Subscribers peers
 * send it} summaries of no others. When a client asks for another query it subscribes to that one
 * too, and the peers at once send their summaries for the beats that are still current.
 *
 * <p>No answer's truth rests on any of this. A summary that was not sent leaves members uncounted,
 * and then the answer is not bounded.
 */
public final class Sharing {
  private final Peers peers;
  private final TermRegistry registry;
  private final AnsweredQueries answered;
  private final Subscribers subscribers;
  private final ClusterCounts counts;
  private final PendingReads reads;

  public Sharing(
      String self,
      Answering answering,
      Peers peers,
      TermRegistry registry,
      LatestAnswers latestAnswers,
      AnswerListener clients,
      AnsweredQueries.Pages pages,
      Supplier<AnswerTimes> times,
      Workers workers) {
    this.peers = peers;
    this.registry = registry;
    this.answered = new AnsweredQueries(self, registry, clients, pages, times, peers::broadcast);
    if (answering == Answering.ALL) {
      answered.keepAnswering(Set.of(), Long.MAX_VALUE);
    }
    this.subscribers = new Subscribers(peers, workers);
    this.counts = new ClusterCounts(answered, latestAnswers, peers, subscribers);
    this.reads = new PendingReads(latestAnswers);
  }

  public AnsweredQueries answered() {
    return answered;
  }

  public Subscribers subscribers() {
    return subscribers;
  }

  public ClusterCounts counts() {
    return counts;
  }

  /** What a peer on a new link needs first. Amendments alone would mean nothing to it. */
  public List<Frame> greeting(String peer, List<Partial> published) {
    List<Frame> frames =
        new ArrayList<>(List.of(answered.subscription(), answered.offer(), counts.own()));
    frames.addAll(subscribers.onNewLink(peer, published));
    return frames;
  }

  /** A client is opening a watch. No ids means all. */
  public void onWatch(Set<String> ids, long nowUs) {
    answered.keepAnswering(ids, nowUs + SharingTimes.KEEP_WATCHED_US);
  }

  /** A client has asked for answers once, and may well again. No ids means all. */
  public void onRead(Set<String> ids, long nowUs) {
    if (answered.keepAnswering(ids, nowUs + SharingTimes.KEEP_READ_US)) {
      expectFirstAnswers(nowUs);
    }
  }

  /** Calls back at once, unless first answers to some of the queries are on their way. */
  public void awaitFirstAnswers(Collection<StandingQuery> queries, TimeFix now, Runnable done) {
    reads.await(queries, now, done);
  }

  public void onBeatClosed(long beatUs, Catalog catalog, TimeFix now) {
    reads.onBeatClosed(beatUs);
    answered.onBeatClosed(
        beatUs / catalog.settings().timetable().beatUs(),
        Objects.requireNonNullElse(
            catalog.rosters().expectedAt(beatUs), catalog.rosters().latest()));
    counts.onBeatClosed(now);
    // An offer counts from the next beat's close until that of the beat after.
    long offeredUntilUs = now.monotonicUs() + 2 * catalog.settings().timetable().beatUs();
    if (answered.reviewOffer(
        peer -> peers.isWithin(peer, SharingTimes.NEAR_ROUND_TRIP_US), offeredUntilUs)) {
      peers.broadcast(answered.offer());
    }
  }

  /** Brings the subscription up to date, and returns the queries that are newly answered. */
  public BitSet update(Roster roster, Placement placement, long beatUs, long nowUs) {
    BitSet added = answered.update(roster, placement, nowUs);
    if (!added.isEmpty()) {
      added.stream()
          .mapToObj(registry::withNumber)
          .filter(Objects::nonNull)
          .forEach(query -> reads.onTakenOn(query.standing(), beatUs));
      expectFirstAnswers(nowUs);
    }
    return added;
  }

  /** Ends the reads that have waited enough, and returns when to be called again. */
  public long poll(TimeFix now) {
    return reads.poll(now);
  }

  private void expectFirstAnswers(long nowUs) {
    reads.expectAnswersBy(nowUs + SharingTimes.firstAnswerUs(peers.longestRoundTripUs(nowUs)));
  }
}
