package io.leeway.workload.judge;

import io.leeway.workload.record.AnswerRow;
import io.leeway.workload.record.AnswerRow.Status;
import io.leeway.workload.record.Headcount;
import java.util.List;

/** An answer in the record, with defaults for the fields that it may lack. */
record ReceivedAnswer(AnswerRow row) {
  /** Stands for a timestamp or a revision that is not given. */
  static final long NONE = -Span.NEVER;

  boolean bounded() {
    return row.status() == Status.BOUNDED;
  }

  boolean claimsAnInterval() {
    return row.status() != Status.UNAVAILABLE;
  }

  long receivedUs() {
    return row.receivedUs();
  }

  long timestampUs() {
    return row.timestampUs() == null ? NONE : row.timestampUs();
  }

  long revision() {
    return row.revision() == null ? NONE : row.revision();
  }

  double lo() {
    return row.lo() == null ? Double.NEGATIVE_INFINITY : row.lo();
  }

  double hi() {
    return row.hi() == null ? Double.POSITIVE_INFINITY : row.hi();
  }

  Range interval() {
    return new Range(lo(), hi());
  }

  Attendance attendance() {
    return Attendance.of(row);
  }

  /**
   * The ids of those that did not report, if it names them all and has an interval over the others.
   */
  List<String> missing() {
    Attendance said = attendance();
    return said.reported() != null && said.namesAll() ? said.named() : List.of();
  }

  @Override
  public String toString() {
    return "%s revision %s, %s [%s, %s] stamped %s, reached client %d at %d"
        .formatted(
            row.query(),
            row.revision(),
            row.status().text(),
            row.lo(),
            row.hi(),
            row.timestampUs(),
            row.client(),
            row.receivedUs());
  }

  List<String> unheardSites() {
    Headcount count = row.details() == null ? row.headcount() : row.details().headcount();
    return count == null ? List.of() : count.unheardSites();
  }
}
