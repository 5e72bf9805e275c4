package io.leeway.protocol.wire;

/**
 * The versions of the protocol. One number covers frames, and the catalog's log and snapshots.
 * docs/protocol.md says how to raise it.
 */
public final class Versions {
  /** The only version that coordinators and relays speak, and that the catalog stores. */
  public static final int CURRENT = 7;

  /**
   * The version that datagrams and join packets are marked with. They have since only gained fields
   * at their ends, so one reader serves every agent from this version on.
   */
  public static final int OLDEST_AGENT = 5;

  private Versions() {}
}
