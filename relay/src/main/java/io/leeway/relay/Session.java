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
    Assignment assignment, List<SourceState> roster, ReportSchedule slots, DigestChecker checker) {}
