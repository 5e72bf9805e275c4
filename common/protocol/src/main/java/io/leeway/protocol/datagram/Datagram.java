package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.MessageCodec;
import io.leeway.protocol.wire.Versions;

/** A message between an agent and a relay. Any of them may be lost, repeated or reordered. */
public sealed interface Datagram extends MessageCodec.Message
    permits Hello,
        Report,
        ReportRequest,
        Order,
        StandbyReply,
        Move,
        MovePause,
        FailingInputs,
        BudgetShare,
        MetricList,
        ProfilePart,
        ProfileRequest,
        KinshipRequest,
        KinshipReply,
        ExpressionOrder,
        ExpressionPiece,
        StreakRequest,
        Streak,
        ReplayRequest,
        ReplayPiece,
        Fragment {
  /** Leaves room in a 1,500-byte packet for IPv6 and UDP (48 bytes) and the seal (41). */
  int MAX_BYTES = 1_400;

  /** As many as fit one report. */
  int MAX_GAUGES = 32;

  MessageCodec<Datagram> WIRE =
      new MessageCodec<Datagram>(Versions.DATAGRAM_LAYOUT, Versions.OLDEST_AGENT)
          .with(1, Hello.class, Hello::read)
          .with(2, Report.class, Report::read)
          .with(4, ReportRequest.class, ReportRequest::read)
          .with(5, Order.class, Order::read)
          .with(6, StandbyReply.class, StandbyReply::read)
          .with(10, Move.class, Move::read)
          .with(12, MovePause.class, MovePause::read)
          .with(13, FailingInputs.class, FailingInputs::read)
          .with(14, MetricList.class, MetricList::read)
          .with(15, ProfilePart.class, ProfilePart::read)
          .with(16, ProfileRequest.class, ProfileRequest::read)
          .with(20, ExpressionOrder.class, ExpressionOrder::read)
          .with(21, Fragment.class, Fragment::read)
          .with(26, ExpressionPiece.class, ExpressionPiece::read)
          .with(30, StreakRequest.class, StreakRequest::read)
          .with(31, Streak.class, Streak::read)
          .with(32, ReplayRequest.class, ReplayRequest::read)
          .with(33, ReplayPiece.class, ReplayPiece::read)
          .with(226, BudgetShare.class, BudgetShare::read)
          .with(250, KinshipRequest.class, KinshipRequest::read)
          .with(251, KinshipReply.class, KinshipReply::read);

  /** The id of the source that sends this, or to which it is sent. */
  String source();

  /** Whether it is a report, or the first fragment of one. */
  default boolean beginsReport() {
    return this instanceof Report || (this instanceof Fragment fragment && fragment.index() == 0);
  }
}
