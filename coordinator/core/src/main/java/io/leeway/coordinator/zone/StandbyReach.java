package io.leeway.coordinator.zone;

import java.util.BitSet;

/** Compares the sources that do not answer one standby with those that the active relay hears. */
final class StandbyReach {
  /** A server that has just come back is asked, and has answered, within so many beats. */
  private static final int BEATS_TO_ANSWER = 5;

  private BitSet unanswering = new BitSet();
  private boolean missesAny;
  private long missingSinceUs;
  private long lastMissUs;

  /**
   * The time counts anew when a source answers again, since that may be the one that was missed.
   */
  void onUnanswering(BitSet positions, BitSet present, long nowUs) {
    if (!missesAny || unanswering.stream().anyMatch(position -> !positions.get(position))) {
      missingSinceUs = nowUs;
    }
    missesAny = present.intersects(positions);
    lastMissUs = nowUs;
    unanswering = positions;
  }

  /** Takes the sources that are present in a digest. An instant's first digest may lack some. */
  void onPresent(BitSet present, long beatUs, long nowUs) {
    if (present.intersects(unanswering)) {
      missingSinceUs = missesAny ? missingSinceUs : nowUs;
      missesAny = true;
      lastMissUs = nowUs;
    } else if (nowUs - lastMissUs > beatUs * 3 / 2) {
      missesAny = false;
    }
  }

  /** Whether a source that is up does not answer the standby. */
  boolean missesAny() {
    return missesAny;
  }

  /** Whether that has gone on for longer than a server's return explains. */
  boolean keepsMissing(long beatUs) {
    return missesAny && lastMissUs - missingSinceUs >= BEATS_TO_ANSWER * beatUs;
  }
}
