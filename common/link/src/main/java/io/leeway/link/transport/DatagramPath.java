package io.leeway.link.transport;

import io.leeway.protocol.seal.ReplayWindow;
import io.leeway.protocol.time.TransportTimes;

/**
 * What one end knows of the datagram path to the other, and so whether to use it. The dialling end
 * decides, from acknowledgements. The accepting end uses datagrams while the dialling end does.
 */
final class DatagramPath {
  /** How a frame is to be sent. */
  enum Route {
    STREAM,
    /** Datagrams may be blocked, or will not be acknowledged. */
    BOTH,
    /** The stream is used only if no acknowledgement comes. */
    DATAGRAMS
  }

  /** More loss than this is taken for congestion, which only the stream backs off from. */
  private static final double CONGESTION_LOSS = 0.2;

  private static final int REORDERING_PACKETS = 1_024;
  private static final long NEVER = Long.MAX_VALUE;

  private final RoundTripEstimator roundTrip = new RoundTripEstimator();
  private final LossEstimator loss = new LossEstimator();
  private final ReplayWindow seen = new ReplayWindow(REORDERING_PACKETS);
  private Route route = Route.STREAM;
  private long packetsReceived;
  private PacketCounts outbound = PacketCounts.NONE;
  private long unansweredSinceUs = NEVER;
  private long suspendedUntilUs = NEVER;

  /** At the dialling end: the other end takes datagrams. */
  void onOffered(long connectUs) {
    roundTrip.onSample(connectUs);
    route = isLocal() ? Route.STREAM : Route.BOTH;
  }

  /** At the accepting end: the dialling end has started or stopped using datagrams. */
  void follow(Route peersChoice) {
    route = peersChoice;
  }

  /** Returns false for a packet that is repeated, or too old to tell. */
  boolean onPacket(long packetNumber) {
    if (!seen.isNew(packetNumber)) {
      return false;
    }
    seen.add(packetNumber);
    packetsReceived++;
    loss.onTotal(inbound().plus(outbound));
    return true;
  }

  PacketCounts inbound() {
    return new PacketCounts(seen.highest(), seen.highest() - packetsReceived);
  }

  void onAck(Ack ack, long nowUs) {
    roundTrip.onSample(nowUs - ack.echoUs());
    if (ack.packets().sent() >= outbound.sent()) {
      outbound = ack.packets();
    }
    unansweredSinceUs = NEVER;
    if (isLocal()) {
      route = Route.STREAM;
    } else if (loss.lossRate() > CONGESTION_LOSS) {
      suspend(nowUs);
    } else if (route == Route.BOTH) {
      route = Route.DATAGRAMS;
    }
  }

  /** At the dialling end: a frame has been sent in datagrams. */
  void expectAck(long nowUs) {
    unansweredSinceUs = Math.min(unansweredSinceUs, nowUs);
  }

  void onAckOverdue() {
    if (route == Route.DATAGRAMS) {
      route = Route.BOTH;
    }
  }

  /** Suspends a path that seems blocked, and tries it again when the suspension is over. */
  Route chooseRoute(long nowUs) {
    if (unansweredSinceUs < nowUs - TransportTimes.BLOCKED_AFTER_US) {
      suspend(nowUs);
    } else if (nowUs >= suspendedUntilUs) {
      suspendedUntilUs = NEVER;
      loss.forgetPast();
      route = isLocal() ? Route.STREAM : Route.BOTH;
    }
    return route;
  }

  boolean isSuspended() {
    return suspendedUntilUs != NEVER;
  }

  long ackTimeoutUs() {
    return roundTrip.ackTimeoutUs();
  }

  /** A copy on the stream takes the place of one parity shard. */
  int parityFor(int dataShards) {
    if (route == Route.BOTH) {
      return Math.max(0, loss.parityFor(dataShards) - 1);
    }
    return roundTrip.leastUs() < TransportTimes.QUICK_RESEND_ROUND_TRIP_US
        ? 0
        : loss.parityFor(dataShards);
  }

  private boolean isLocal() {
    return roundTrip.leastUs() < TransportTimes.LOCAL_ROUND_TRIP_US;
  }

  private void suspend(long nowUs) {
    route = Route.STREAM;
    unansweredSinceUs = NEVER;
    suspendedUntilUs = nowUs + TransportTimes.DATAGRAM_SUSPENSION_US;
  }
}
