package io.leeway.network;

import io.leeway.protocol.time.TokenBucket;
import io.leeway.protocol.wire.WireReader;

/**
 * How much one zone's relays may send to a coordinator, over all their links together. It limits
 * the memory and the time that they can take from other zones. A link that exceeds it is broken.
 */
final class RelayQuota {
  /** A full digest of the largest zone, with 32 metrics. */
  static final int MAX_FRAME_BYTES = 16 << 20;

  static final int MAX_FRAME_ELEMENTS = 2_000_000;

  private static final int BYTES_AT_ONCE = 2 * MAX_FRAME_BYTES;
  private static final int BYTES_PER_SECOND = 8 << 20;

  /** A small frame can still cause work for each source. This allows 1,024 a second. */
  private static final int LEAST_FRAME_CHARGE = 8 << 10;

  /** A new link is sent the zone's roster. This allows 32 a second. */
  private static final int LINK_CHARGE = 256 << 10;

  private final TokenBucket bytes;

  RelayQuota(long nowUs) {
    this.bytes = new TokenBucket(BYTES_AT_ONCE, BYTES_PER_SECOND, nowUs);
  }

  void chargeLink(long nowUs) {
    WireReader.require(bytes.tryTake(LINK_CHARGE, nowUs), "its zone's relays connect too often");
  }

  void chargeFrame(long length, long nowUs) {
    WireReader.require(length <= MAX_FRAME_BYTES, "a relay's frame is over 16 MiB");
    WireReader.require(
        bytes.tryTake((int) Math.max(length, LEAST_FRAME_CHARGE), nowUs),
        "its zone's relays send too much");
  }
}
