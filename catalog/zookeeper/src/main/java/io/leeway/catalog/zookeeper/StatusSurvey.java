package io.leeway.catalog.zookeeper;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What the members said of themselves to one that has just started, and what follows from it.
 *
 * @param size how many members there are
 * @param standings those that answered, the caller included, by id
 */
record StatusSurvey(int size, Map<Integer, MemberStatus> standings) {
  enum Verdict {
    /** Every acknowledged write is with someone who answered, unless most disks are old. */
    COMPLETE,
    /** There is no catalog yet, or no longer. */
    ALL_EMPTY,
    /** An acknowledged write may have been only on disks that are now empty. */
    MOSTLY_EMPTY,
    /** An acknowledged write may be only with the absent, if the disk of someone here is old. */
    SOME_ABSENT,
    /** Those who answered could not make a catalog whatever was risked. */
    TOO_FEW
  }

  Verdict verdict() {
    long empty = standings.values().stream().filter(MemberStatus::isEmpty).count();
    if (empty == size) {
      return Verdict.ALL_EMPTY;
    }
    if (standings.size() <= size / 2 || empty == standings.size()) {
      return Verdict.TOO_FEW;
    }
    if (standings.size() < size) {
      return Verdict.SOME_ABSENT;
    }
    return empty > size / 2 ? Verdict.MOSTLY_EMPTY : Verdict.COMPLETE;
  }

  List<Integer> absent() {
    return IntStream.rangeClosed(1, size).filter(id -> !standings.containsKey(id)).boxed().toList();
  }

  /** Whether the member answered, with a history that nobody else's goes beyond. */
  boolean isForemost(int id) {
    MemberStatus candidate = standings.get(id);
    return candidate != null
        && standings.values().stream()
            .allMatch(other -> other.historyZxid() <= candidate.historyZxid());
  }

  long greatestPromisedEpoch() {
    return standings.values().stream().mapToLong(MemberStatus::promisedEpoch).max().orElse(0);
  }
}
