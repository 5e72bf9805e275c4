package io.leeway.relay;

import io.leeway.link.Assignment;
import java.util.List;

/**
 * One assignment on one link. Nothing said in an earlier session counts in this one.
 *
 * @param roster the assignment's sources, by position
 */
record Session(
    Assignment assignment,
    List<SourceState> roster,
    ReportSchedule slots,
    DigestBuilder digestBuilder) {}
