package io.leeway.workload.judge;

import io.leeway.workload.Operation.Put;
import io.leeway.workload.record.AnswerDetails;
import java.util.List;
import java.util.Set;

/** How good an answer is. */
enum Quality {
  BOUNDED,
  /** The whole interval of every group is no wider than the bound, with members missing or not. */
  IN_BOUND,
  /**
   * Every group is in bound, or its interval over the members that reported is and the query
   * tolerates the others. A decided alert is usable whatever its intervals.
   */
  USABLE,
  /**
   * The answer is usable but for groups that nobody reported to, and whose members the query
   * tolerates.
   */
  USABLE_WHERE_REPORTED;

  private static final Set<String> DECISIONS = Set.of("firing", "clear");

  static boolean isDecided(AnswerDetails part) {
    return part.alert() != null && DECISIONS.contains(part.alert());
  }

  boolean isMetBy(QueryHistory query, ReceivedAnswer answer) {
    if (this == BOUNDED || answer.bounded()) {
      return answer.bounded();
    }
    return Widths.named(query.puts, answer.revision()).stream()
        .anyMatch(put -> isMetBy(put.operation(), answer));
  }

  private boolean isMetBy(Put put, ReceivedAnswer answer) {
    AnswerDetails whole = answer.row().details();
    if (whole == null) {
      Attendance said = answer.attendance();
      return excuses(put, said) || isNarrow(put, answer.interval(), said, List.of());
    }
    if (this != IN_BOUND && isDecided(whole)) {
      return true;
    }
    List<AnswerDetails> parts = whole.groups().isEmpty() ? List.of(whole) : whole.groups();
    return parts.stream().allMatch(part -> isMetBy(put, part));
  }

  private boolean isMetBy(Put put, AnswerDetails part) {
    Attendance said = Attendance.of(part);
    return excuses(put, said)
        || isNarrow(put, Range.of(part.lo(), part.hi()), said, part.ranking());
  }

  private boolean excuses(Put put, Attendance said) {
    return this == USABLE_WHERE_REPORTED
        && said.members() > 0
        && said.missing() == said.members()
        && tolerates(put, said);
  }

  private boolean isNarrow(
      Put put, Range whole, Attendance said, List<AnswerDetails.Leader> leaders) {
    if (fits(whole, put)
        && leaders.stream().allMatch(it -> fits(new Range(it.lo(), it.hi()), put))) {
      return true;
    }
    Range reported = said.reported();
    return this != IN_BOUND
        && reported != null
        && said.actOn()
        && tolerates(put, said)
        && fits(reported, put)
        && leaders.stream().allMatch(leader -> fits(Range.reportedOf(leader), put));
  }

  private static boolean tolerates(Put put, Attendance said) {
    return put.tolerance().allows(said.missing(), said.members());
  }

  private static boolean fits(Range interval, Put put) {
    return Double.isFinite(interval.hi() - interval.lo()) && Widths.meets(interval, put.bound());
  }
}
