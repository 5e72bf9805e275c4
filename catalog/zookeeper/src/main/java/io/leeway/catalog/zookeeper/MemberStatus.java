package io.leeway.catalog.zookeeper;

/**
 * The state of a member's disk, which it reports to another member that is starting.
 *
 * @param historyZxid how far its durable history reaches: its last transaction, or the beginning of
 *     the last epoch that it joined if that is later. A history that reaches as far as another has
 *     every committed write that the other has
 * @param promisedEpoch it has promised to follow no leader of an earlier epoch
 * @param toQuorumUs its round trip to a majority, or {@link MemberDistances#UNKNOWN}
 * @param catalogId which catalog the history belongs to: see {@link MemberDatabase#catalogId}
 * @param leads whether its port for followers is open
 */
record MemberStatus(
    long historyZxid,
    long promisedEpoch,
    long toQuorumUs,
    long catalogId,
    Stage stage,
    boolean leads) {
  /** The order is part of the wire format. */
  enum Stage {
    /** No leader has brought it up to date since it started, so its disk may be old. */
    STARTING,
    /** It has been up to date, and is between leaders. */
    CAUGHT_UP,
    /** It is up to date in the epoch that it has promised. */
    SERVING
  }

  /** The id of a catalog that has never had an entry. */
  static final long NO_CATALOG = 0;

  static final MemberStatus EMPTY =
      new MemberStatus(0, 0, MemberDistances.UNKNOWN, NO_CATALOG, Stage.STARTING, false);

  private static final long UNKNOWN_CATALOG = -1;

  /** The status of a member of an earlier release, which says no more than this. */
  MemberStatus(long historyZxid, long promisedEpoch, long toQuorumUs) {
    this(historyZxid, promisedEpoch, toQuorumUs, UNKNOWN_CATALOG, Stage.CAUGHT_UP, true);
  }

  /**
   * Whether the two histories cannot be of one catalog. One that has no entry yet may be the
   * beginning of any, unless it reaches as far as one that has entries.
   */
  boolean conflictsWith(MemberStatus other) {
    if (catalogId == other.catalogId
        || catalogId == UNKNOWN_CATALOG
        || other.catalogId == UNKNOWN_CATALOG) {
      return false;
    }
    if (catalogId == NO_CATALOG) {
      return historyZxid >= other.historyZxid;
    }
    return other.catalogId != NO_CATALOG || other.historyZxid >= historyZxid;
  }

  /** Whether it has never been part of a catalog, as far as its disk knows. */
  boolean isEmpty() {
    return historyZxid == 0;
  }
}
