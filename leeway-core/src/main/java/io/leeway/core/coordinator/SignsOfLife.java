package io.leeway.core.coordinator;

import io.leeway.core.cluster.Fitness;
import io.leeway.core.cluster.Peers;
import io.leeway.core.roster.Progress;
import io.leeway.core.zone.Switchboard;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.WallClock;

/**
 * Sends heartbeats from the middle of long work, so that a coordinator that is only busy keeps its
 * zones and its relays. To move them would make the others busier too.
 *
 * <p>Only a step of work that has been done can send one. So a coordinator that is paused or stuck
 * falls silent at once, as it would not if another thread spoke for it.
 */
final class SignsOfLife implements Progress {
  /** One that takes longer than this to come round to a poll is no use, however hard it works. */
  private static final long LONGEST_TURN_US = 3_000_000;

  private final Clock clock;
  private final WallClock wallClock;
  private final Peers peers;
  private final Fitness fitness;
  private final Switchboard switchboard;
  private long silentAtUs = Long.MIN_VALUE;

  SignsOfLife(
      Clock clock, WallClock wallClock, Peers peers, Fitness fitness, Switchboard switchboard) {
    this.clock = clock;
    this.wallClock = wallClock;
    this.peers = peers;
    this.fitness = fitness;
    this.switchboard = switchboard;
  }

  void onPoll(long nowUs) {
    silentAtUs = nowUs + LONGEST_TURN_US;
  }

  @Override
  public void onStep() {
    long nowUs = clock.monotonicUs();
    if (nowUs < silentAtUs && peers.areHeartbeatsLate(nowUs)) {
      peers.sendHeartbeats(wallClock.read(), fitness.mayKeepZones(nowUs));
    }
    if (nowUs < silentAtUs && switchboard.areHeartbeatsLate(nowUs)) {
      switchboard.reassureRelays(wallClock.read());
    }
  }
}
