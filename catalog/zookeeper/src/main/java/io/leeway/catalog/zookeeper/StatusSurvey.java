package io.leeway.catalog.zookeeper;

import io.leeway.catalog.zookeeper.Ancestry.Holding;
import io.leeway.catalog.zookeeper.MemberStatus.Stage;
import io.leeway.protocol.time.CatalogTimes;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The statuses that a starting member has collected, and whether they are enough for it to vote.
 *
 * @param size how many members there are
 * @param statuses those that answered, the caller included, by id
 */
record StatusSurvey(int size, Map<Integer, MemberStatus> statuses) {
  /** Far more elections than a catalog ever holds, so that an epoch also counts the losses. */
  static final long EPOCHS_SKIPPED_AFTER_LOSS = 100_000;

  enum Verdict {
    /** Every acknowledged write is with someone who answered, unless most disks are old. */
    COMPLETE,
    /** Some are absent, but a majority serves under a leader that therefore has every write. */
    LED,
    /** There is no catalog yet, or no longer. */
    ALL_EMPTY,
    /** An acknowledged write may have been only on disks that are now empty. */
    MOSTLY_EMPTY,
    /** An acknowledged write may be only with the absent, if the disk of someone here is old. */
    SOME_ABSENT,
    /** Those who answered cannot form a quorum with any history, even if loss is accepted. */
    TOO_FEW,
    /** Those who answered hold different catalogs, or different branches of one. */
    DISPUTED
  }

  /** Whether a majority holds a catalog, or a branch, other than this member's. */
  boolean isStranger(int id) {
    MemberStatus member = statuses.get(id);
    return member != null
        && (isMajority(member::conflictsWith)
            || hasRunApart(member)
            || (member.isMisplaced() && isMajority(one -> !one.isMisplaced() && !one.isEmpty())));
  }

  /**
   * Whether a history has gone past a transaction that a majority holds, without it. Every leader
   * of this catalog would have had that transaction, so the history was made elsewhere.
   */
  boolean hasRunApart(MemberStatus member) {
    return statuses.values().stream()
        .filter(other -> other.historyZxid() <= member.historyZxid())
        .filter(other -> member.holdingOfLastIn(other) == Holding.LACKS)
        .anyMatch(other -> isMajority(one -> one.holdingOfLastIn(other) == Holding.HAS));
  }

  /**
   * Whether a history that was made before this survey is of a later epoch than the one in which a
   * majority serves. They never promised that epoch, so it shows a copy that keeps no ancestry too.
   */
  boolean isAheadOfTheServing(MemberStatus member) {
    return leaderOfMajority().filter(one -> one.promisedEpoch() < member.epoch()).isPresent();
  }

  /** Whether a majority has left this member's branch so far behind that it may copy from them. */
  boolean isSuperseded(int id) {
    MemberStatus member = statuses.get(id);
    return member != null && isMajority(member::endsBeforeBranchOf);
  }

  /** A stranger can win no election, and has nothing of this catalog, like an empty disk. */
  StatusSurvey withStrangersAsEmpty() {
    Map<Integer, MemberStatus> ours = new HashMap<>(statuses);
    ours.replaceAll((id, status) -> isStranger(id) ? MemberStatus.EMPTY : status);
    return new StatusSurvey(size, ours);
  }

  Verdict verdict() {
    if (statuses.values().stream()
        .anyMatch(one -> statuses.values().stream().anyMatch(one::conflictsWith))) {
      return Verdict.DISPUTED;
    }
    long empty = statuses.values().stream().filter(MemberStatus::isEmpty).count();
    if (empty == size || (empty > size / 2 && wasFoundingCutShort())) {
      return Verdict.ALL_EMPTY;
    }
    if (statuses.size() <= size / 2 || empty == statuses.size()) {
      return Verdict.TOO_FEW;
    }
    if (statuses.size() < size) {
      return leaderOfMajority().isPresent() ? Verdict.LED : Verdict.SOME_ABSENT;
    }
    return empty > size / 2 ? Verdict.MOSTLY_EMPTY : Verdict.COMPLETE;
  }

  /** A majority promises an epoch before anyone joins it, and an emptied folder has no promise. */
  private boolean wasFoundingCutShort() {
    return statuses.size() == size
        && statuses.values().stream().allMatch(MemberStatus::hasNoWrite)
        && isMajority(one -> one.promisedEpoch() > 0);
  }

  List<Integer> absent() {
    return IntStream.rangeClosed(1, size).filter(id -> !statuses.containsKey(id)).boxed().toList();
  }

  /** Those that are absent, or whose folders are empty. */
  List<Integer> lost() {
    return IntStream.rangeClosed(1, size)
        .filter(id -> statuses.getOrDefault(id, MemberStatus.EMPTY).isEmpty())
        .boxed()
        .toList();
  }

  /** Whether the member leads, and a majority is up to date in its epoch. */
  boolean leadsMajority(int id) {
    MemberStatus leader = statuses.getOrDefault(id, MemberStatus.EMPTY);
    return leader.leads() && leader.stage() == Stage.SERVING && isServingIn(leader.promisedEpoch());
  }

  Optional<MemberStatus> leaderOfMajority() {
    return statuses.keySet().stream().filter(this::leadsMajority).findAny().map(statuses::get);
  }

  /** Whether a majority is up to date in an epoch. */
  boolean isServingIn(long epoch) {
    return isMajority(one -> one.stage() == Stage.SERVING && one.promisedEpoch() == epoch);
  }

  /** Whether the member answered, with a history that nobody else's goes beyond. */
  boolean hasLongestHistory(int id) {
    MemberStatus candidate = statuses.get(id);
    return candidate != null
        && statuses.values().stream()
            .allMatch(other -> other.historyZxid() <= candidate.historyZxid());
  }

  /** Whether a majority is of members that would each be a much quicker leader than this one. */
  boolean hasNearerMajorityThan(int id) {
    MemberStatus member = statuses.get(id);
    if (member == null || member.toQuorumUs() == MemberDistances.UNKNOWN) {
      return false;
    }
    long muchQuickerUs = (member.toQuorumUs() - CatalogTimes.FAR_LEADER_US) / 2;
    return isMajority(one -> one.toQuorumUs() < muchQuickerUs);
  }

  /**
   * The epoch that a starting member promises, which is the greatest that it has heard of. If it
   * goes on at a loss, it skips far ahead, unless another has just done so. A lost member that
   * returns then has the shorter history, and no zxid in common with the writes made since.
   */
  long epochToPromise() {
    long promised =
        statuses.values().stream().mapToLong(MemberStatus::promisedEpoch).max().orElse(0);
    LongSummaryStatistics epochs =
        statuses.values().stream()
            .filter(one -> !one.isEmpty())
            .mapToLong(MemberStatus::epoch)
            .summaryStatistics();
    // A history from after a skip is of an earlier loss, unless a leader is just going on from it.
    boolean isLed = statuses.values().stream().anyMatch(MemberStatus::leads);
    boolean skipped =
        promised - Math.max(0, isLed ? epochs.getMin() : epochs.getMax())
            >= EPOCHS_SKIPPED_AFTER_LOSS;
    return isAtALoss() && !skipped ? promised + EPOCHS_SKIPPED_AFTER_LOSS : promised;
  }

  /** Whether acknowledged writes may be lost if those who answered go on. */
  boolean isAtALoss() {
    return (verdict() == Verdict.SOME_ABSENT || verdict() == Verdict.MOSTLY_EMPTY)
        && !isMajority(one -> one.stage() != Stage.STARTING);
  }

  boolean isMajority(Predicate<MemberStatus> condition) {
    return statuses.values().stream().filter(condition).count() > size / 2;
  }
}
