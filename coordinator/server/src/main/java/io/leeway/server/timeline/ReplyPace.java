package io.leeway.server.timeline;

/**
 * Spaces out large replies to peers. The coordinator's own thread encrypts them, at about 3 ms a
 * mebibyte, so this pace keeps them to a twentieth of its time. Any thread may call.
 */
final class ReplyPace {
  static final long REFUSED = -1;

  private static final long BYTES_PER_SECOND = 16 << 20;
  private static final int SMALL_BYTES = 64 << 10;

  /** With the time of the search, a reply that waited longer would mostly come too late. */
  private static final long MAX_WAIT_US = 2_000_000;

  private long freeAtUs = Long.MIN_VALUE;

  /** Returns how long a reply must wait, or {@link #REFUSED} if that is too long. */
  synchronized long waitUs(int bytes, long nowUs) {
    long startUs = Math.max(freeAtUs, nowUs);
    if (bytes <= SMALL_BYTES) {
      return 0;
    } else if (startUs - nowUs > MAX_WAIT_US) {
      return REFUSED;
    }
    freeAtUs = startUs + bytes * 1_000_000L / BYTES_PER_SECOND;
    return startUs - nowUs;
  }
}
