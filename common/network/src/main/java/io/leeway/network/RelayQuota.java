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

  /** A byte can cost a hundred times what another does, so the time itself is limited too. */
  private static final int PROCESSOR_US_PER_SECOND = 500_000;

  static final int PROCESSOR_US_AT_ONCE = 2_000_000;

  /** For frames that have arrived in part or out of order: one of each, and some datagrams. */
  private static final int MAX_HELD_BYTES = 2 * MAX_FRAME_BYTES + (8 << 20);

  private final TokenBucket bytes;
  private final TokenBucket processorUs;
  private long heldBytes;

  RelayQuota(long nowUs) {
    this.bytes = new TokenBucket(BYTES_AT_ONCE, BYTES_PER_SECOND, nowUs);
    this.processorUs = new TokenBucket(PROCESSOR_US_AT_ONCE, PROCESSOR_US_PER_SECOND, nowUs);
  }

  void chargeLink(long nowUs) {
    WireReader.require(bytes.tryTake(LINK_CHARGE, nowUs), "its zone's relays connect too often");
  }

  void chargeFrame(long length, long nowUs) {
    WireReader.require(processorUs.tryTake(0, nowUs), "its zone's relays take too much time");
    WireReader.require(length <= MAX_FRAME_BYTES, "a relay's frame is over 16 MiB");
    WireReader.require(
        bytes.tryTake((int) Math.max(length, LEAST_FRAME_CHARGE), nowUs),
        "its zone's relays send too much");
  }

  /** Takes a change in what the zone's links hold. An increase that is refused is not counted. */
  void chargeHeld(long change) {
    WireReader.require(
        heldBytes + change <= MAX_HELD_BYTES, "its zone's relays leave too many frames unfinished");
    heldBytes += change;
  }

  /** Once the zone is in debt its next frame is refused, on this link or on a new one. */
  void chargeTime(long spentUs, long nowUs) {
    processorUs.take(spentUs, nowUs);
  }
}
