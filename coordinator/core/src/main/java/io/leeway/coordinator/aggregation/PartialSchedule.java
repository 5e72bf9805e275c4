package io.leeway.coordinator.aggregation;

import io.leeway.protocol.time.AnswerTimes;
import java.util.BitSet;

/**
 * Decides when the next partial of one instant is due.
 *
 * <p>Each partial summarises again every term that its new zones touch, so few are cheaper than
 * many. But a query over near zones should not wait for far ones. So zones are batched by distance:
 * a partial waits for the zones that are about as near as those in it, and not for the others.
 */
final class PartialSchedule {
  private static final long NEVER = Long.MAX_VALUE;

  private final BitSet awaited = new BitSet();

  /** By zone, for those that are awaited. */
  private final long[] roundTripUs;

  private final long[] waitUntilUs;

  /** The next partial waits for zones whose round trip is at most this. */
  private long reachUs = AnswerTimes.batchReachUs(0);

  private long changedAtUs = NEVER;
  private long lastArrivalAtUs = Long.MIN_VALUE;
  private long restUntilUs = Long.MIN_VALUE;
  private long patienceUs;
  private long putOffUntilUs = NEVER;

  PartialSchedule(int zones) {
    this.roundTripUs = new long[zones];
    this.waitUntilUs = new long[zones];
  }

  /**
   * A zone's first digest is on its way. A second call does not prolong the wait, so that a relay
   * that keeps reconnecting cannot hold up other zones.
   *
   * @param fromUs when the zone's collection starts, by this coordinator's clock
   */
  void await(int zone, long zoneRoundTripUs, long fromUs) {
    if (!awaited.get(zone)) {
      awaited.set(zone);
      roundTripUs[zone] = zoneRoundTripUs;
      waitUntilUs[zone] = fromUs + AnswerTimes.digestWaitUs(zoneRoundTripUs);
    }
  }

  /** A partial waits for stragglers about as long again as it would take to make another. */
  void expectToTake(long costUs) {
    patienceUs = AnswerTimes.patienceForUs(costUs);
  }

  void onDigest(int zone, long nowUs) {
    if (awaited.get(zone)) {
      awaited.clear(zone);
      lastArrivalAtUs = nowUs;
      if (changedAtUs == NEVER) {
        reachUs = Math.max(reachUs, AnswerTimes.batchReachUs(roundTripUs[zone]));
      }
    }
    onChange(nowUs);
  }

  /** There is something new to publish. */
  void onChange(long nowUs) {
    changedAtUs = Math.min(changedAtUs, nowUs);
  }

  void onPublished(long nowUs) {
    changedAtUs = NEVER;
    putOffUntilUs = NEVER;
    restUntilUs = nowUs + AnswerTimes.AMENDMENT_US;
  }

  /** The last partial has left out some changes, which must be published by a time. */
  void putOffUntil(long atUs) {
    putOffUntilUs = atUs;
  }

  /** Returns the zones whose first digests are on their way. The caller must not change them. */
  BitSet awaited() {
    return awaited;
  }

  /** Puts the next partial off in proportion to what the last amendment cost. */
  void onAmended(long begunAtUs, long endedAtUs) {
    restUntilUs = Math.max(restUntilUs, endedAtUs + AnswerTimes.restAfterUs(endedAtUs - begunAtUs));
  }

  /** On the monotonic clock, and never if there is nothing new. */
  long dueAtUs() {
    if (changedAtUs == NEVER) {
      return Math.max(putOffUntilUs, restUntilUs);
    }
    long dueAtUs = Math.max(changedAtUs, restUntilUs);
    for (int zone = awaited.nextSetBit(0); zone >= 0; zone = awaited.nextSetBit(zone + 1)) {
      if (roundTripUs[zone] <= reachUs) {
        dueAtUs = Math.max(dueAtUs, prolonged(waitUntilUs[zone]));
      }
    }
    return Math.min(dueAtUs, Math.max(putOffUntilUs, restUntilUs));
  }

  /** Returns a time until which a partial would wait, even if so many more zones had come. */
  long awaitsMoreZonesUntilUs(int zones) {
    int near = 0;
    long untilUs = NEVER;
    for (int zone = awaited.nextSetBit(0); zone >= 0; zone = awaited.nextSetBit(zone + 1)) {
      if (roundTripUs[zone] <= reachUs) {
        near++;
        untilUs = Math.min(untilUs, prolonged(waitUntilUs[zone]));
      }
    }
    return near > zones ? untilUs : Long.MIN_VALUE;
  }

  /** While other zones' digests are still arriving, a late one is probably only queued. */
  private long prolonged(long untilUs) {
    long gapEndsAtUs = lastArrivalAtUs + AnswerTimes.DIGEST_GAP_US + patienceUs;
    return Math.max(
        untilUs, Math.min(gapEndsAtUs, untilUs + AnswerTimes.LONGEST_PROLONGATION_US + patienceUs));
  }
}
