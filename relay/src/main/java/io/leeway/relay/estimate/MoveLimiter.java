package io.leeway.relay.estimate;

import io.leeway.protocol.time.TokenBucket;

/**
 * Limits a burst of moves from a zone. The coordinator keeps to the budget by widening deadbands,
 * which takes several beats. In a surge every source moves at once, so the relay pauses them.
 */
final class MoveLimiter {
  /** Zones differ in their needs, so one may use this many times its share of the budget. */
  private static final double MOST_OF_SHARE = 2;

  /** For the sources near a max or a min, of which a small zone has as many as a large one. */
  private static final double SPARE_MOVES_PER_SECOND = 10;

  /** A burst may have a move from this share of the sources, and so many more. */
  private static final double BURST_SHARE = 0.15;

  private static final int SPARE_BURST = 30;

  private int sources;
  private double sharePerSecond = Double.NaN;
  private TokenBucket moves = new TokenBucket(0, 0, 0);
  private long pausedInBeatUs = Long.MIN_VALUE;

  MoveLimiter(int sources) {
    this.sources = sources;
  }

  /** Sets the size of the zone, which counts from the next change of its share. */
  void setSources(int count) {
    sources = count;
  }

  /** Sets the zone's share of the budget, in messages a second. */
  void setShare(double perSecond, long nowUs) {
    if (perSecond != sharePerSecond) {
      sharePerSecond = perSecond;
      moves =
          new TokenBucket(
              BURST_SHARE * sources + SPARE_BURST,
              MOST_OF_SHARE * perSecond + SPARE_MOVES_PER_SECOND,
              nowUs);
    }
  }

  /**
   * Counts a move, and returns whether to pause the sources now. A pause lasts to the next beat.
   */
  boolean onMove(long beatUs, long nowUs) {
    if (moves.tryTake(nowUs) || pausedInBeatUs == beatUs) {
      return false;
    }
    pausedInBeatUs = beatUs;
    return true;
  }
}
