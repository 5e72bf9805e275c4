package io.leeway.coordinator;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.coordinator.alert.PageKeeper;
import io.leeway.coordinator.cluster.Acknowledgements;
import io.leeway.coordinator.cluster.Health;
import io.leeway.coordinator.cluster.PeerLog;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.estimate.Estimator;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.explain.StatisticsRequests;
import io.leeway.coordinator.frame.AnswerCounts;
import io.leeway.coordinator.frame.Confirmation;
import io.leeway.coordinator.frame.Feedback;
import io.leeway.coordinator.frame.HomeOffer;
import io.leeway.coordinator.frame.LogEntries;
import io.leeway.coordinator.frame.LogPosition;
import io.leeway.coordinator.frame.PeerHeartbeat;
import io.leeway.coordinator.frame.PeerMoves;
import io.leeway.coordinator.frame.SentFirings;
import io.leeway.coordinator.frame.StatisticsReply;
import io.leeway.coordinator.frame.StatisticsRequest;
import io.leeway.coordinator.frame.StepFrame;
import io.leeway.coordinator.frame.Subscription;
import io.leeway.coordinator.frame.SurveyReply;
import io.leeway.coordinator.frame.SurveyRequest;
import io.leeway.coordinator.frame.WatchedQueries;
import io.leeway.coordinator.keeper.Steps;
import io.leeway.coordinator.load.Shedding;
import io.leeway.coordinator.round.Rounds;
import io.leeway.coordinator.share.Sharing;
import io.leeway.coordinator.survey.Surveyor;
import io.leeway.link.BudgetShares;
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
    PeerLog peerLog,
    Acknowledgements acknowledgements,
    Health health,
    Rounds rounds,
    Sharing sharing,
    Shedding shedding,
    Estimator estimator,
    SpikeGate spikeGate,
    StatisticsRequests statisticsRequests,
    Surveyor surveyor,
    PageKeeper pages,
    EvidenceRouter evidence,
    Evaluators evaluators,
    Delegation delegation,
    Steps steps) {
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
      Partial counted = comparable ? partial : partial.withdrawn();
      rounds.onPartial(peer, counted, now);
      evaluators.onPartial(peer, counted, delegation::lotsOfTerm);
    } else if (EvidenceRouter.takes(frame)) {
      boolean comparable = replica.sharesHistory(peers.historyOf(peer));
      evidence.onFrame(peer, frame, comparable, now);
      evaluators.onEvidence(peer, frame, comparable);
    } else if (frame instanceof LogPosition position) {
      peerLog.onPosition(peer, position, now);
      acknowledgements.onPosition(peer, position);
    } else if (frame instanceof LogEntries entries) {
      peerLog.onEntries(peer, entries);
    } else if (frame instanceof Confirmation confirmation) {
      if (health.mayAnswer() && replica.sharesHistory(peers.historyOf(peer))) {
        rounds.onConfirmation(confirmation, now);
      }
    } else if (frame instanceof Feedback feedback) {
      rounds.onFeedback(sharing.subscribers().decode(peer, feedback));
    } else if (frame instanceof Subscription subscription) {
      sharing.subscribers().onSubscription(peer, subscription, rounds::ownPartials);
      estimator.onSubscribed(subscription.added());
    } else if (frame instanceof WatchedQueries watched) {
      shedding.onWatched(peer, watched);
    } else if (frame instanceof BudgetShares shares) {
      shedding.agents().onPeers(shares);
    } else if (frame instanceof HomeOffer offer) {
      sharing.answered().onOffer(peer, offer);
    } else if (frame instanceof AnswerCounts counts) {
      sharing.counts().onCounts(peer, counts);
    } else if (frame instanceof PeerMoves moves) {
      spikeGate.onSpikes(moves.spikes(), noticed -> {});
      estimator.onPeerMoves(peer, moves, now);
    } else if (frame instanceof StatisticsRequest request) {
      statisticsRequests.onRequest(peer, request, rounds.rosterInFocus(now), now);
    } else if (frame instanceof StatisticsReply reply) {
      statisticsRequests.onReply(peer, reply);
    } else if (frame instanceof SentFirings sent) {
      if (replica.sharesHistory(peers.historyOf(peer))) {
        pages.firings().merge(sent.firings());
      }
    } else if (frame instanceof StreakAsked asked) {
      pages.onStreakAsked(asked);
    } else if (frame instanceof StreakTold reply) {
      pages.onStreakTold(reply);
      evaluators.onReply(reply);
    } else if (frame instanceof ReplaysAsked asked) {
      pages.onReplaysAsked(asked);
    } else if (frame instanceof ReplaysTold replies) {
      pages.onReplaysTold(replies);
      evaluators.onReply(replies);
    } else if (frame instanceof StepFrame letter) {
      steps.onFrame(peer, letter);
    } else if (frame instanceof SurveyRequest request) {
      surveyor.onRequest(peer, request, now.monotonicUs());
    } else if (frame instanceof SurveyReply reply) {
      surveyor.onReply(peer, reply);
    }
  }
}
