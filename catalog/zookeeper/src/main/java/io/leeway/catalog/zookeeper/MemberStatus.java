package io.leeway.catalog.zookeeper;

import java.util.Map;
import java.util.OptionalLong;
import org.apache.zookeeper.server.util.ZxidUtils;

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
 * @param losses those that its history has come through, and one that it may be about to
 * @param copies whether it is taking the history of the leader of the epoch that it has promised
 * @param isMisplaced whether its folder last ran elsewhere: see {@link FolderOwner}
 * @param run the process that answers
 * @param ancestry the epochs that its history has come through
 * @param sightings who has answered it for each other member, by id
 */
record MemberStatus(
    long historyZxid,
    long promisedEpoch,
    long toQuorumUs,
    long catalogId,
    Stage stage,
    boolean leads,
    Losses losses,
    boolean copies,
    boolean isMisplaced,
    MemberRun run,
    Ancestry ancestry,
    Map<Integer, Sighting> sightings) {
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
      new MemberStatus(
          0, 0, MemberDistances.UNKNOWN, NO_CATALOG, Stage.STARTING, false, Losses.NONE);

  private static final long UNKNOWN_CATALOG = -1;

  /** The status of a member of version 9, which says no more than this. */
  MemberStatus(
      long historyZxid,
      long promisedEpoch,
      long toQuorumUs,
      long catalogId,
      Stage stage,
      boolean leads,
      Losses losses) {
    this(
        historyZxid,
        promisedEpoch,
        toQuorumUs,
        catalogId,
        stage,
        leads,
        losses,
        false,
        false,
        MemberRun.UNKNOWN,
        Ancestry.UNKNOWN,
        Map.of());
  }

  /** The status of a member of an earlier release, which says no more than this. */
  MemberStatus(long historyZxid, long promisedEpoch, long toQuorumUs) {
    this(
        historyZxid,
        promisedEpoch,
        toQuorumUs,
        UNKNOWN_CATALOG,
        Stage.CAUGHT_UP,
        true,
        Losses.UNKNOWN);
  }

  /** Whether neither history may take the other's place merely because it reaches further. */
  boolean conflictsWith(MemberStatus other) {
    return isOfAnotherCatalogThan(other)
        || wouldLoseABranchTo(other)
        || other.wouldLoseABranchTo(this);
  }

  /** Whether the other history reaches as far, but has not come through a loss that this has. */
  boolean wouldLoseABranchTo(MemberStatus other) {
    return historyZxid <= other.historyZxid && firstEpochNotIn(other).isPresent();
  }

  /**
   * Whether the other history went on from a loss in a later epoch than any of this one. This one
   * then wins no election against it, and takes none of its zxids for its own.
   */
  boolean endsBeforeBranchOf(MemberStatus other) {
    return !isOfAnotherCatalogThan(other) && epoch() < other.firstEpochNotIn(this).orElse(0);
  }

  /** Returns whether this history has the other's last transaction. */
  Ancestry.Holding holdingOfLastIn(MemberStatus other) {
    return holding(other, other.historyZxid);
  }

  /** Returns whether this history has the other's last transaction up to a zxid. */
  Ancestry.Holding holding(MemberStatus other, long upToZxid) {
    long zxid = other.ancestry.lastTransactionUpTo(upToZxid);
    if (ZxidUtils.getCounterFromZxid(zxid) == 0) {
      return Ancestry.Holding.UNKNOWN;
    }
    return other
        .ancestry
        .epochOf(zxid)
        .map(itsEpoch -> ancestry.holding(historyZxid, zxid, itsEpoch))
        .orElse(Ancestry.Holding.UNKNOWN);
  }

  /** Whether it has at most joined an epoch, in a catalog that has no entry. */
  boolean hasNoWrite() {
    return catalogId == NO_CATALOG && ZxidUtils.getCounterFromZxid(historyZxid) == 0;
  }

  long epoch() {
    return ZxidUtils.getEpochFromZxid(historyZxid);
  }

  private OptionalLong firstEpochNotIn(MemberStatus other) {
    return losses.upTo(epoch()).firstEpochNotIn(other.losses.upTo(other.epoch()));
  }

  /**
   * Whether the two histories cannot be of one catalog. One that has no entry yet may be the
   * beginning of any, unless it reaches as far as one that has entries.
   */
  private boolean isOfAnotherCatalogThan(MemberStatus other) {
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
