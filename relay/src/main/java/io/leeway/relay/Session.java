package io.leeway.relay;

import io.leeway.link.Assignment;
import io.leeway.link.evidence.NewSeries;
import io.leeway.relay.evidence.DigestChecker;
import io.leeway.relay.membership.HeardRuns;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
    HeardRuns runs) {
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
        new HeardRuns((id, fingerprint) -> true, Long.MIN_VALUE / 2));
  }

  /** Finds the sources that have told of series which the assignment does not list. */
  List<NewSeries> newSeries() {
    Map<String, BitSet> byMetric = new HashMap<>();
    for (int position = 0; position < roster.size(); position++) {
      for (String name : roster.get(position).seriesBeyond(assignment.sources().get(position))) {
        byMetric.computeIfAbsent(name, first -> new BitSet()).set(position);
      }
    }
    List<NewSeries> all = new ArrayList<>();
    for (int metric = 0; metric < assignment.metrics().size(); metric++) {
      BitSet sources = byMetric.get(assignment.metrics().get(metric).name());
      if (sources != null) {
        all.add(new NewSeries(metric, sources));
      }
    }
    return all;
  }
}
