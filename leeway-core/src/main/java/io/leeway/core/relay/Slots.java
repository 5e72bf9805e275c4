package io.leeway.core.relay;

import io.leeway.protocol.time.Rhythm;

/**
 * When, after a beat, each of a zone's sources reports. A zone's reports come close together, no
 * faster than a relay can take them, and different zones' at different times. So digests are made
 * and taken in while other zones are still reporting, and not all at once at the end.
 */
final class Slots {
  private static final long GAP_US = 50;

  /** Spreads names that differ in one digit, such as those of numbered sites. */
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private Slots() {}

  static long offsetUs(String zone, int position, int size) {
    long windowUs = Math.min(Rhythm.SPREAD_US, size * GAP_US);
    long startUs =
        Math.floorMod((zone.hashCode() * GOLDEN_RATIO) >>> 32, Rhythm.SPREAD_US - windowUs + 1);
    return startUs + position * windowUs / size;
  }
}
