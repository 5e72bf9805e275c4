package io.leeway.network;

import io.leeway.protocol.time.Clock;
import java.util.function.LongSupplier;

/**
 * Turns the {@link KernelStamps} of one socket's datagrams into monotonic times by which they had
 * certainly arrived. A report that waited for a busy relay is then not taken for a late one.
 *
 * <p>The time of a read less the datagram's stamp is its wait, plus the distance between the two
 * clocks. No wait is negative, so the least such difference bounds that distance. Only a step of
 * the wall clock changes the distance, and then the bound is learnt again.
 */
final class ArrivalTimes {
  /** The clocks are read one after the other, so a step that is smaller than this goes unseen. */
  static final long UNSEEN_STEP_US = 100;

  /** No longer wait is told of, so that an arrival is never more than a beat ago. */
  static final long LONGEST_WAIT_US = 1_000_000;

  private final Clock clock;
  private final LongSupplier steps;
  private long stepsSeen;
  private boolean hasUsedAStamp;
  private long wallAheadUs;
  private long leastDifferenceUs = Long.MAX_VALUE;
  private long emptyAtUs = Long.MIN_VALUE;
  private boolean mayHoldStampsFromBeforeAStep = true;

  ArrivalTimes(Clock clock, LongSupplier steps) {
    this.steps = steps;
    this.clock = clock;
    this.wallAheadUs = clock.wallUs() - clock.monotonicUs();
  }

  /** Returns the time by which the datagram that has just been read had arrived. */
  long arrivalUs(long stampUs) {
    long nowUs = clock.monotonicUs();
    if (stampUs == KernelStamps.NONE) {
      return nowUs;
    }
    long aheadUs = clock.wallUs() - nowUs;
    if (Math.abs(aheadUs - wallAheadUs) > UNSEEN_STEP_US / 2) {
      wallAheadUs = aheadUs;
      onStep();
    }
    if (mayHoldStampsFromBeforeAStep) {
      return nowUs;
    }
    hasUsedAStamp = true;
    leastDifferenceUs = Math.min(leastDifferenceUs, nowUs - stampUs);
    long earliestUs = Math.max(emptyAtUs, nowUs - LONGEST_WAIT_US);
    return Math.min(nowUs, Math.max(earliestUs, stampUs + leastDifferenceUs + UNSEEN_STEP_US));
  }

  /** Notes that all that had arrived by a time has been read. */
  void onEmptied(long atUs) {
    emptyAtUs = atUs;
    mayHoldStampsFromBeforeAStep = false;
  }

  /**
   * Returns whether the times that it has given since the last call may be used. Only the kernel
   * knows of a step that was undone between two readings of the clocks.
   */
  boolean confirm() {
    long before = stepsSeen;
    stepsSeen = hasUsedAStamp ? steps.getAsLong() : before;
    hasUsedAStamp = false;
    if (stepsSeen != before) {
      onStep();
    }
    return stepsSeen == before;
  }

  private void onStep() {
    leastDifferenceUs = Long.MAX_VALUE;
    mayHoldStampsFromBeforeAStep = true;
  }
}
