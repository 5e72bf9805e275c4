package io.leeway.protocol.wire;

/** The versions of the protocol. docs/internals/protocol.md says how to raise them. */
public final class Versions {
  /** The only version that coordinators and relays speak. */
  public static final int CURRENT = 15;

  /** The version of the catalog's log and snapshots. */
  public static final int STORED = 15;

  /** What was stored from this version on is read as it is, and anything older is converted. */
  public static final int OLDEST_UNCONVERTED = 7;

  /** An earlier version refused any token's {@code every} once the whole budget was spent. */
  public static final int OLDEST_WITH_SHARES_OF_POLLING = 11;

  /** An earlier version charged for a list in brackets as for any regular expression. */
  public static final int OLDEST_WITH_BRACKETED_LISTS = 11;

  /** An earlier version closed an alert's pages at any edit of its waits. */
  public static final int OLDEST_THAT_KEEPS_PAGES_THROUGH_WAITS = 12;

  /** An earlier version let a new coordinator acknowledge writes before any other knew of it. */
  public static final int OLDEST_WITH_NEWCOMERS = 13;

  /** An earlier version had no witnesses, and acknowledged each write when it was committed. */
  public static final int OLDEST_WITH_WITNESSES = 13;

  /** In an earlier version, the write that started a page had the number of the page before. */
  public static final int OLDEST_THAT_WRITES_SENT_NUMBERS = 14;

  /** A relay refuses an agent of an earlier version, which sends everything in the clear. */
  public static final int OLDEST_AGENT = 11;

  /** An agent of an earlier version refuses the pieces of a long expression. */
  public static final int OLDEST_AGENT_WITH_PIECES = 12;

  /**
   * The version that datagrams and replies to joins are marked with. They have since only gained
   * fields at their ends, so one reader serves every agent.
   */
  public static final int DATAGRAM_LAYOUT = 5;

  private Versions() {}
}
