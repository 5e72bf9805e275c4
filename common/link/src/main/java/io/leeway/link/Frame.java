package io.leeway.link;

import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.InMaintenance;
import io.leeway.link.evidence.KeptOutliers;
import io.leeway.link.evidence.PartnersIdle;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Refill;
import io.leeway.link.evidence.ReplaysAsked;
import io.leeway.link.evidence.ReplaysTold;
import io.leeway.link.evidence.SeriesAsked;
import io.leeway.link.evidence.SeriesTold;
import io.leeway.link.evidence.StreakAsked;
import io.leeway.link.evidence.StreakTold;
import io.leeway.link.transport.TransportFrame;
import io.leeway.protocol.wire.MessageCodec;

/** A message on a link. */
public interface Frame extends MessageCodec.Message {
  int MAX_BYTES = 64 << 20;

  /** A new codec for the frames that a relay knows, and the hello that opens any other link. */
  static MessageCodec<Frame> relayCodec() {
    return TransportFrame.addTo(new MessageCodec<>())
        .with(1, RelayHello.class, RelayHello::read)
        .with(2, Route.class, Route::read)
        .with(3, RelayHeartbeat.class, RelayHeartbeat::read)
        .with(4, Heartbeat.class, Heartbeat::read)
        .with(5, Assignment.class, Assignment::read)
        .with(6, AgentAddresses.class, AgentAddresses::read)
        .with(7, RunClaims.class, RunClaims::read)
        .with(8, Digest.class, Digest::read)
        .with(9, Plan.class, Plan::read)
        .with(11, Poll.class, Poll::read)
        .with(12, Probe.class, Probe::read)
        .with(17, ShortAssignment.class, ShortAssignment::read)
        .with(53, Reassignment.class, Reassignment::read)
        .with(19, Moves.class, Moves::read)
        .with(45, RelayKeys.class, RelayKeys::read)
        .with(49, InputFailures.class, InputFailures::read)
        .with(226, BudgetShares.class, BudgetShares::read)
        .with(46, GaugeRequest.class, GaugeRequest::read)
        .with(47, GaugeStatistics.class, GaugeStatistics::read)
        .with(48, RunRecords.class, RunRecords::read)
        .with(120, OverheardRuns.class, OverheardRuns::read)
        .with(123, RunsAsked.class, RunsAsked::read)
        .with(124, RunsTold.class, RunsTold::read)
        .with(121, SoughtSources.class, SoughtSources::read)
        .with(237, KeptOutliers.class, KeptOutliers::read)
        .with(119, Unanswering.class, Unanswering::read)
        .with(140, HeardProfiles.class, HeardProfiles::read)
        .with(200, KinshipAsked.class, KinshipAsked::read)
        .with(201, KinshipTold.class, KinshipTold::read)
        .with(122, Twins.class, Twins::read)
        .with(125, StreakAsked.class, StreakAsked::read)
        .with(126, StreakTold.class, StreakTold::read)
        .with(127, ReplaysAsked.class, ReplaysAsked::read)
        .with(128, ReplaysTold.class, ReplaysTold::read)
        .with(129, Refill.class, Refill::read)
        .with(133, PartnersIdle.class, PartnersIdle::read)
        .with(130, InMaintenance.class, InMaintenance::read)
        .with(150, SeriesAsked.class, SeriesAsked::read)
        .with(151, SeriesTold.class, SeriesTold::read)
        .with(171, CatalogPosition.class, CatalogPosition::read)
        .with(230, Requirement.class, Requirement::read)
        .with(231, RequirementAsked.class, RequirementAsked::read)
        .with(232, RequirementTold.class, RequirementTold::read)
        .with(117, Stamp.class, Stamp::read)
        .with(115, NewCertificate.class, NewCertificate::read)
        .with(20, PeerHello.class, PeerHello::read);
  }

  /**
   * For how many sources, or groups of them, this carries a value, an interval or a statistic from
   * the sources' side. Counted so that batching is not mistaken for filtering.
   */
  default int reports() {
    return 0;
  }
}
