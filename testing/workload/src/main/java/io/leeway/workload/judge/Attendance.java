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
    Claim claim,
    boolean actOn) {
  static final int UNSAID = -1;

  /** What an answer promises of its list of members. */
  enum Claim {
    /** It has every server that counts or is about to. */
    BOUNDED,
    /** It counts or misses every member. */
    CURRENT,
    /** It goes by an old list, and so has open ends and is not to be acted on. */
    UNCONFIRMED
  }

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
          Claim.CURRENT,
          /* actOn= */ true);
    }
    return of(row.headcount(), row.status(), row.lo() == null && row.hi() == null);
  }

  static Attendance of(AnswerDetails part) {
    return of(part.headcount(), part.status(), part.lo() == null && part.hi() == null);
  }

  private static Attendance of(@Nullable Headcount count, AnswerRow.Status status, boolean isOpen) {
    Claim claim = status == AnswerRow.Status.BOUNDED ? Claim.BOUNDED : Claim.CURRENT;
    if (count == null) {
      return new Attendance(
          UNSAID, claim == Claim.BOUNDED ? 0 : UNSAID, List.of(), null, claim, /* actOn= */ true);
    }
    Ends reported = count.reported();
    return new Attendance(
        count.members(),
        count.missing(),
        count.named(),
        reported == null ? null : Range.of(reported.lo(), reported.hi()),
        count.unconfirmed() && isOpen && !count.actOn() ? Claim.UNCONFIRMED : claim,
        count.actOn());
  }

  /** Returns only what a roll call looks at. */
  Attendance withoutValues() {
    return new Attendance(members, missing, named, null, claim, /* actOn= */ false);
  }

  boolean namesAll() {
    return missing == named.size();
  }
}
