package io.leeway.relay;

import io.leeway.link.Assignment;
import io.leeway.relay.evidence.DigestChecker;
import java.util.List;

/**
 * One assignment on one link. It inherits nothing from earlier sessions.
 *
 * @param roster the assignment's sources, by position
 */
record Session(
    Assignment assignment,
    List<SourceState> roster,
    ReportSchedule slots,
    DigestChecker checker,
    Newcomers newcomers) {
  Session(
      Assignment assignment,
      List<SourceState> roster,
      ReportSchedule slots,
      DigestChecker checker) {
    this(assignment, roster, slots, checker, new Newcomers());
  }

  static Session of(
      Assignment assignment, SourceTable sources, ReportSchedule slots, DigestChecker checker) {
    return new Session(assignment, sources.roster(), slots, checker, sources.newcomers());
  }
}
