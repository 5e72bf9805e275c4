package io.leeway.coordinator.frame;

import io.leeway.coordinator.evidence.LastTallies;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.ReportChanges;
import io.leeway.coordinator.membership.UnopenedList;
import io.leeway.coordinator.profile.NewNames;
import io.leeway.link.Frame;
import io.leeway.protocol.wire.MessageCodec;

/** All that a coordinator sends and receives. Relays and other coordinators share one port. */
public final class CoordinatorFrames {
  public static final MessageCodec<Frame> WIRE =
      Frame.relayCodec()
          .with(21, PeerHeartbeat.class, PeerHeartbeat::read)
          .with(22, Partial.class, Partial::read)
          .with(23, Refresh.class, Refresh::read)
          .with(24, PeerMoves.class, PeerMoves::read)
          .with(25, StatisticsRequest.class, StatisticsRequest::read)
          .with(26, StatisticsReply.class, StatisticsReply::read)
          .with(31, DarkZones.class, DarkZones::read)
          .with(32, UnservedZones.class, UnservedZones::read)
          .with(59, ListOfRuns.class, ListOfRuns::read)
          .with(253, UnopenedList.class, UnopenedList::read)
          .with(60, Subscription.class, Subscription::read)
          .with(61, Feedback.class, Feedback::read)
          .with(220, HomeOffer.class, HomeOffer::read)
          .with(62, AnswerCounts.class, AnswerCounts::read)
          .with(69, Confirmation.class, Confirmation::read)
          .with(70, SurveyRequest.class, SurveyRequest::read)
          .with(71, SurveyReply.class, SurveyReply::read)
          .with(91, WatchedQueries.class, WatchedQueries::read)
          .with(131, ReportChanges.class, ReportChanges::read)
          .with(132, LastTallies.class, LastTallies::read)
          .with(234, WitnessedZones.class, WitnessedZones::read)
          .with(240, TimelineFrame.class, TimelineFrame::read)
          .with(241, StepFrame.class, StepFrame::read)
          .with(245, NewNames.class, NewNames::read)
          .with(250, LogPosition.class, LogPosition::read)
          .with(251, LogEntries.class, LogEntries::read)
          .with(252, ZoneAmendment.class, ZoneAmendment::read)
          .with(73, SentFirings.class, SentFirings::read)
          .with(72, RecordedZones.class, RecordedZones::read);

  private CoordinatorFrames() {}
}
