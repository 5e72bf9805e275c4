package io.leeway.coordinator;

import io.leeway.coordinator.cluster.Health;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.zone.RelayManager;
import io.leeway.model.roster.Progress;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.time.WallClock;

/**
 * Sends heartbeats from the middle of long work, so that a coordinator that is only busy keeps its
 * zones and its relays. To move them would make the others busier too.
 *
 * <p>Only a step of work that has been done can send one. So a coordinator that is paused or stuck
 * falls silent at once, which it would not if a separate thread sent the heartbeats.
 */
final class BusyHeartbeats implements Progress {

  private final Clock clock;
  private final WallClock wallClock;
  private final Peers peers;
  private final Health health;
  private final RelayManager relayManager;
  private final Progress steps;
  private volatile long workedAtUs;
  private long silentAtUs = Long.MIN_VALUE;

  BusyHeartbeats(
      Clock clock,
      WallClock wallClock,
      Peers peers,
      Health health,
      RelayManager relayManager,
      Progress steps) {
    this.steps = steps;
    this.clock = clock;
    this.wallClock = wallClock;
    this.peers = peers;
    this.health = health;
    this.relayManager = relayManager;
  }

  /** Returns the monotonic time of the last step that could send one. Any thread may call. */
  long workedAtUs() {
    return workedAtUs;
  }

  void onPoll(long nowUs) {
    silentAtUs = nowUs + LivenessTimes.LONGEST_TURN_US;
  }

  @Override
  public void onStep() {
    steps.onStep();
    long nowUs = clock.monotonicUs();
    if (nowUs >= silentAtUs) {
      return;
    }
    workedAtUs = nowUs;
    if (peers.areHeartbeatsLate(nowUs)) {
      peers.sendHeartbeats(wallClock.read(), health.mayKeepZones(nowUs));
    }
    if (relayManager.areHeartbeatsLate(nowUs)) {
      relayManager.sendHeartbeats(wallClock.read());
    }
  }
}
