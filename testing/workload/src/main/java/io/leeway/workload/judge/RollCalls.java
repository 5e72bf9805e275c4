package io.leeway.workload.judge;

import io.leeway.workload.record.AnswerDetails;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * The roll calls of one instant. Answers that say the same of the same members share one, and so
 * share the sums that are worked out over it. Any thread may call.
 */
final class RollCalls {
  private record Key(
      Cohort cohort,
      long instantUs,
      long windowUs,
      Attendance said,
      BitSet silenced,
      List<String> unheardSites) {}

  private final History history;
  private final Map<Key, RollCall> made = new ConcurrentHashMap<>();

  RollCalls(History history) {
    this.history = history;
  }

  RollCall of(QueryHistory query, ReceivedAnswer answer, AnswerDetails part, Cohort cohort) {
    return of(query, answer, Attendance.of(part), cohort);
  }

  RollCall of(QueryHistory query, ReceivedAnswer answer, Attendance said, Cohort cohort) {
    // A window begins at the sample that is nearest to its start, which may be half a step later.
    long windowUs =
        Math.max(0, query.question.windowUs() - history.workload.outline().stepUs() / 2);
    return made.computeIfAbsent(
        new Key(
            cohort,
            answer.timestampUs(),
            windowUs,
            said.withoutValues(),
            Absences.silencedMembers(history, query, answer),
            said.claim() == Attendance.Claim.BOUNDED ? List.of() : answer.unheardSites()),
        this::call);
  }

  /**
   * A widened answer is excused the unready servers of a zone that it names as unheard, if it
   * misses all the rest there.
   */
  private RollCall call(Key key) {
    Predicate<Tenure> mayBeUnheard =
        key.unheardSites().isEmpty()
            ? run -> false
            : history.membership.mayBeInUnnamedZone(key.cohort(), key.instantUs(), key.said());
    Predicate<Tenure> isRequired =
        run ->
            history.membership.requires(run, key.instantUs(), key.said().claim())
                && !(mayBeUnheard.test(run) && key.unheardSites().contains(run.server().site()));
    return new RollCall(
        history.membership,
        key.cohort(),
        key.instantUs(),
        key.windowUs(),
        key.said(),
        key.silenced(),
        isRequired);
  }

  void forget() {
    made.clear();
  }
}
