package io.leeway.workload.judge;

import io.leeway.workload.record.AnswerDetails;
import io.leeway.workload.record.AnswerRow;
import io.leeway.workload.record.Ends;
import io.leeway.workload.record.Headcount;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an answer or a group says of its members, in whichever form the record has it. A number that
 * it does not give is {@link #UNSAID}.
 *
 * @param reported its interval over the members that are not missing
 * @param actOn false if it says that it must not be acted on
 */
record Attendance(
    int members,
    int missing,
    List<String> named,
    @Nullable Range reported,
    boolean bounded,
    boolean actOn) {
  static final int UNSAID = -1;

  static Attendance of(AnswerRow row) {
    if (row.details() != null) {
      return of(row.details());
    }
    AnswerRow.Reported reported = row.reported();
    if (row.headcount() == null && reported != null) {
      return new Attendance(
          UNSAID,
          reported.missing().size(),
          reported.missing(),
          Range.of(reported.lo(), reported.hi()),
          /* bounded= */ false,
          /* actOn= */ true);
    }
    return of(row.headcount(), row.status());
  }

  static Attendance of(AnswerDetails part) {
    return of(part.headcount(), part.status());
  }

  private static Attendance of(@Nullable Headcount count, AnswerRow.Status status) {
    boolean bounded = status == AnswerRow.Status.BOUNDED;
    if (count == null) {
      return new Attendance(
          UNSAID, bounded ? 0 : UNSAID, List.of(), null, bounded, /* actOn= */ true);
    }
    Ends reported = count.reported();
    return new Attendance(
        count.members(),
        count.missing(),
        count.named(),
        reported == null ? null : Range.of(reported.lo(), reported.hi()),
        bounded,
        count.actOn());
  }

  /** Returns only what a roll call looks at. */
  Attendance withoutValues() {
    return new Attendance(members, missing, named, null, bounded, /* actOn= */ false);
  }

  boolean namesAll() {
    return missing == named.size();
  }
}
