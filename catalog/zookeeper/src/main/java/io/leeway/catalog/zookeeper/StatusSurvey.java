package io.leeway.catalog.zookeeper;

import io.leeway.protocol.time.CatalogTimes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The statuses that a starting member has collected, and whether they are enough for it to vote.
 *
 * @param size how many members there are
 * @param statuses those that answered, the caller included, by id
 */
record StatusSurvey(int size, Map<Integer, MemberStatus> statuses) {
  enum Verdict {
    /** Every acknowledged write is with someone who answered, unless most disks are old. */
    COMPLETE,
    /** There is no catalog yet, or no longer. */
    ALL_EMPTY,
    /** An acknowledged write may have been only on disks that are now empty. */
    MOSTLY_EMPTY,
    /** An acknowledged write may be only with the absent, if the disk of someone here is old. */
    SOME_ABSENT,
    /** Those who answered cannot form a quorum with any history, even if loss is accepted. */
    TOO_FEW,
    /** Those who answered hold different catalogs. */
    DISPUTED
  }

  /** Whether a majority holds a catalog other than this member's. */
  boolean isStranger(int id) {
    MemberStatus member = statuses.get(id);
    return member != null
        && statuses.values().stream().filter(member::conflictsWith).count() > size / 2;
  }

  /** A stranger takes no part in elections, and has nothing of this catalog, like an empty disk. */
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
    if (empty == size) {
      return Verdict.ALL_EMPTY;
    }
    if (statuses.size() <= size / 2 || empty == statuses.size()) {
      return Verdict.TOO_FEW;
    }
    if (statuses.size() < size) {
      return Verdict.SOME_ABSENT;
    }
    return empty > size / 2 ? Verdict.MOSTLY_EMPTY : Verdict.COMPLETE;
  }

  List<Integer> absent() {
    return IntStream.rangeClosed(1, size).filter(id -> !statuses.containsKey(id)).boxed().toList();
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
    return statuses.values().stream().filter(one -> one.toQuorumUs() < muchQuickerUs).count()
        > size / 2;
  }

  long greatestPromisedEpoch() {
    return statuses.values().stream().mapToLong(MemberStatus::promisedEpoch).max().orElse(0);
  }
}
