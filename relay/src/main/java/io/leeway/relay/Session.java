package io.leeway.relay;

import io.leeway.link.Assignment;
import io.leeway.relay.evidence.DigestChecker;
import io.leeway.relay.membership.HeardRuns;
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
    HeardRuns runs,
    Dropouts dropouts,
    Forecasts forecasts) {
  Session(
      Assignment assignment,
      List<SourceState> roster,
      ReportSchedule slots,
      DigestChecker checker) {
    this(
        assignment,
        roster,
        slots,
        checker,
        new HeardRuns((id, fingerprint) -> true, id -> false, Long.MIN_VALUE / 2),
        new Dropouts(),
        new Forecasts());
  }
}
