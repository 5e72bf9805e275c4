package io.leeway.coordinator;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.coordinator.alert.PageKeeper;
import io.leeway.coordinator.cluster.Health;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.estimate.Estimator;
import io.leeway.coordinator.evidence.LastReportStore;
import io.leeway.coordinator.evidence.LastTallies;
import io.leeway.coordinator.evidence.LostReports;
import io.leeway.coordinator.evidence.OutlierRegistry;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.ReportChanges;
import io.leeway.coordinator.explain.StatisticsRequests;
import io.leeway.coordinator.frame.AnswerCounts;
import io.leeway.coordinator.frame.Confirmation;
import io.leeway.coordinator.frame.DarkZones;
import io.leeway.coordinator.frame.Feedback;
import io.leeway.coordinator.frame.ListOfRuns;
import io.leeway.coordinator.frame.PeerHeartbeat;
import io.leeway.coordinator.frame.PeerMoves;
import io.leeway.coordinator.frame.RecordedZones;
import io.leeway.coordinator.frame.Refresh;
import io.leeway.coordinator.frame.StatisticsReply;
import io.leeway.coordinator.frame.StatisticsRequest;
import io.leeway.coordinator.frame.Subscription;
import io.leeway.coordinator.frame.SurveyReply;
import io.leeway.coordinator.frame.SurveyRequest;
import io.leeway.coordinator.frame.UnservedZones;
import io.leeway.coordinator.frame.WatchedQueries;
import io.leeway.coordinator.load.Shedding;
import io.leeway.coordinator.round.Rounds;
import io.leeway.coordinator.share.Sharing;
import io.leeway.coordinator.survey.Surveyor;
import io.leeway.link.Frame;
import io.leeway.link.evidence.ReplaysAsked;
import io.leeway.link.evidence.ReplaysTold;
import io.leeway.link.evidence.StreakAsked;
import io.leeway.link.evidence.StreakTold;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.WallClock;

/** Hands each frame from another coordinator to the part that deals with it. */
record PeerFrameRouter(
    WallClock wallClock,
    CatalogReplica replica,
    Peers peers,
    Health health,
    Rounds rounds,
    Sharing sharing,
    Shedding shedding,
    Estimator estimator,
    SpikeGate spikeGate,
    StatisticsRequests statisticsRequests,
    Surveyor surveyor,
    PageKeeper pages,
    OutlierRegistry outliers,
    LastReportStore lastReports) {
  void onFrame(String peer, Frame frame, TimeFix now) {
    if (frame instanceof PeerHeartbeat heartbeat) {
      // After a step our time interval is so wide that it overlaps every peer's, and agreement
      // would prove nothing. So compare the wall clock alone.
      peers.onHeartbeat(peer, heartbeat, wallClock.wallClockOnly());
      replica.onPeersHistory(heartbeat.history());
    } else if (frame instanceof Partial encoded) {
      Partial partial = sharing.subscribers().decode(peer, encoded);
      // In another history the same roster version is another roster.
      boolean comparable = replica.sharesHistory(peers.historyOf(peer));
      rounds.onPartial(peer, comparable ? partial : partial.withdrawn(), now);
    } else if (frame instanceof ReportChanges changes) {
      lastReports.onChanges(peer, changes);
    } else if (frame instanceof LastTallies tallies) {
      if (replica.sharesHistory(peers.historyOf(peer))) {
        lastReports.onTallies(peer, tallies);
      }
    } else if (frame instanceof LostReports lost) {
      if (replica.sharesHistory(peers.historyOf(peer))) {
        lastReports.onLost(peer, lost);
      }
    } else if (frame instanceof UnservedZones unserved) {
      rounds.onUnservedZones(unserved, now);
    } else if (frame instanceof ListOfRuns list) {
      if (replica.sharesHistory(peers.historyOf(peer))) {
        rounds.onListOfRuns(list, now);
      }
    } else if (frame instanceof RecordedZones recorded) {
      if (replica.sharesHistory(peers.historyOf(peer))) {
        outliers.onRecorded(recorded.zones());
      }
    } else if (frame instanceof Confirmation confirmation) {
      if (health.isHealthy() && replica.sharesHistory(peers.historyOf(peer))) {
        rounds.onConfirmation(confirmation, now);
      }
    } else if (frame instanceof Feedback feedback) {
      rounds.onFeedback(sharing.subscribers().decode(peer, feedback));
    } else if (frame instanceof Subscription subscription) {
      sharing.subscribers().onSubscription(peer, subscription, rounds::ownPartials);
      estimator.onSubscribed(subscription.added());
    } else if (frame instanceof WatchedQueries watched) {
      shedding.onWatched(peer, watched);
    } else if (frame instanceof AnswerCounts counts) {
      sharing.counts().onCounts(peer, counts);
    } else if (frame instanceof DarkZones dark) {
      rounds.onDarkZones(dark);
    } else if (frame instanceof Refresh refresh) {
      rounds.onRefresh(refresh, now);
    } else if (frame instanceof PeerMoves moves) {
      spikeGate.onSpikes(moves.spikes(), noticed -> {});
      estimator.onPeerMoves(peer, moves, now);
    } else if (frame instanceof StatisticsRequest request) {
      statisticsRequests.onRequest(peer, request, rounds.rosterInFocus(now), now);
    } else if (frame instanceof StatisticsReply reply) {
      statisticsRequests.onReply(peer, reply);
    } else if (frame instanceof StreakAsked asked) {
      pages.onStreakAsked(asked);
    } else if (frame instanceof StreakTold reply) {
      pages.onStreakTold(reply);
    } else if (frame instanceof ReplaysAsked asked) {
      pages.onReplaysAsked(asked);
    } else if (frame instanceof ReplaysTold replies) {
      pages.onReplaysTold(replies);
    } else if (frame instanceof SurveyRequest request) {
      surveyor.onRequest(peer, request, now.monotonicUs());
    } else if (frame instanceof SurveyReply reply) {
      surveyor.onReply(peer, reply);
    }
  }
}
