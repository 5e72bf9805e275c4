package io.leeway.catalog.zookeeper;

/**
 * The state of a member's disk, which it reports to another member that is starting.
 *
 * @param historyZxid how far its durable history reaches: its last transaction, or the beginning of
 *     the last epoch that it joined if that is later. A history that reaches as far as another has
 *     every committed write that the other has
 * @param promisedEpoch it has promised to follow no leader of an earlier epoch
 * @param toQuorumUs its round trip to a majority, or {@link MemberDistances#UNKNOWN}
 */
record MemberStatus(long historyZxid, long promisedEpoch, long toQuorumUs) {
  /** Whether it has never been part of a catalog, as far as its disk knows. */
  boolean isEmpty() {
    return historyZxid == 0;
  }
}
