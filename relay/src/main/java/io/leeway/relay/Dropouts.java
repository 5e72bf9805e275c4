package io.leeway.relay;

import java.util.BitSet;

/**
 * Finds the sources that were present at one beat and are absent at the next. Most are only late,
 * so a tally that lacks one is no centre for later beats.
 */
final class Dropouts {
  private long latestBeatUs = Long.MIN_VALUE;
  private BitSet presentAtLatest = new BitSet();
  private BitSet presentBefore = new BitSet();

  /**
   * Takes the sources that are present at a beat so far, and returns those that have dropped out.
   */
  BitSet at(long beatUs, BitSet present) {
    if (beatUs > latestBeatUs) {
      latestBeatUs = beatUs;
      presentBefore = presentAtLatest;
    }
    if (beatUs == latestBeatUs) {
      presentAtLatest = present;
    }
    BitSet dropouts = (BitSet) presentBefore.clone();
    dropouts.andNot(present);
    return dropouts;
  }
}
